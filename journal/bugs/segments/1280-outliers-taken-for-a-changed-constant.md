# A warm start took new outliers for a changed constant

**Found by** a comparison of warm starts before and after the first attempt at [1116](1116-changed-constant-beside-a-wide-column.md).

**Symptom.** After 1% of the rows gained a value of 10⁷ in a column of zeros, the centers moved, and up to 29% of the labels changed.
With that attempt, one warm start on lognormal rows also changed 97% of its labels instead of 4%.

**Cause.** `align_constant_columns` moved the earlier centers to the rows' mean, or to the first new center. Outliers can put both far from
most rows.

**Fix.** It always uses the mean, and only for a shift above the column's standard deviation. The median is within one deviation of the mean,
so it has then moved too. Without rows, the moments are those of the new centers and their sizes.
[1420](1420-changed-constant-with-outliers.md) and [1421](1421-constant-with-a-second-value.md) have since replaced this rule.

**Test.** `tests/interfaces/test_later_rows.py`: `test_warm_start_keeps_its_centers_if_a_constant_column_gains_outliers`.
