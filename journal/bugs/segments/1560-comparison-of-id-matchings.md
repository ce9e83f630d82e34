# Comparing ID matchings on planted segments

**Problem.** Each earlier fix of a warm start's IDs broke another case.

**Method.** Seeded rows with 3 to 30 planted segments of equal or skewed sizes, 3 to 33 columns, and standardization in a third of the runs. Each of 26 families had 100 fits
from `init` and 30 warm jobs. The figures are the mean share of the continuing segments' rows that keep their label, with 96c61be and then with the fixes in 1336 to 1339, 1461 and 1463.
Every run had the same set of centers with both.

| Family | From `init` | Warm job |
|---|---|---|
| Same, new, vanished, moved, split or scaled segments; a time that advances for all rows | Same order | Same order |
| One-hot column | 0.913, 0.921 | Same order |
| Zero-inflated column | 0.932, 0.934 | Same order |
| New segments with most rows in a zero column | 0.838, 0.986 | 0.932, 0.996 |
| Late rows | 0.810, 0.858 | 0.910, 0.934 |
| Pooled late rows | 0.824, 0.882 | 0.793, 0.841 |
| Only some segments advance, with late rows | 0.743, 0.738 | 0.786, 0.895 |
| Each segment on two days | 0.750, 0.749 | Same order |
| Outliers in the earlier constant | 0.705, 0.916 | 0.628, 0.908 |
| Late rows in both jobs | 0.488, 0.807 | 0.500, 0.960 |
| Early rows in both jobs | 0.641, 0.641 | 0.586, 0.986 |

Seven of the 3,380 runs kept fewer labels: six by 1 to 2%, and one by 55% ([1338](1338-new-segments-with-most-rows.md)).

**Not chosen.** Maximizing the weight of the rows that keep their label was not built: a new segment's rows also have an earlier label, so it would take the ID of any smaller
neighbor. Minimizing the sum of distances was worse on plain data ([1336](1336-ids-of-a-fit-from-init.md)). So mutually nearest centers stay, and the rules for changed
constants grew. Without earlier sizes, many late rows and unchanged segments beside new ones are the same input.
