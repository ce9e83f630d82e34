# An exact fit split equal rows and merged distinct ones

**Found by** an independent test of the clients, and a review of the journal. With at most k distinct float64 rows:

- A site with only the price 19.99 stored it relative to an origin, and a site with three prices rounded it. Under standardization the job had two centers for it, and with exactly k rows it could be refused.
- A column of 0, 20300111 and 20300112 gets no origin. The dates became one value, and the job was done with a cost of 0.

**Cause.** A cost of 0 passed without a look at the centers. A cost just above 0 was compared as a whole with every column, so the errors of a price exceeded the limit of a column of small counts.

**Fix.** `find_exact_fit` decides in one place.

| Rule | Reason |
|---|---|
| Each column's cost is compared with that column | The errors of one column can exceed the spread of another |
| Centers are merged if, in every column, they are within three roundings and within the measured errors | Either bound alone would merge distinct rows: the first exact dates, and the second rare rows, since the errors of all rows add up |
| No fit is exact if its errors exceed a quarter of the distance between neighboring centers | Such errors can hide a difference that matters as much as the visible ones. This needs nothing stored, so it covers earlier releases' rows and values of different partitions |
| Nor if ingest saw two rows that differ by 1 or more round to one | A lone column has no near neighbor |

**What failed.** Recording merges per column would have refused ordinary data at k = n, since some two of many values share a float32 value. Recording every merge of rows failed the tests of float32 copies: a file with 9.99 and 9.98999977 holds a value and its float32 copy.
Those bytes are also two distinct values that round to one, so no rule can decide them, and a fractional difference that is small beside the other distances still counts as none.

An independent test of the fix found two regressions. Dates three days apart were merged in a column that no partition shifts, and `rounding_cost` omitted that merge. And one large amount refused centers that had no error themselves.
Centers now merge only in a column with both kinds of rounding, the merge counts, and each center is judged by the errors that its own values can have. Dates that are one float32 value apart are refused, although they were right by chance before.

**Not covered.** Integers that merge only across partitions, if no other difference between the rows is near their size. The centers then err by half a float32 step, and `rounding_cost` reports it.

**Tests.** `test_float32_limits.py` and `test_exact_fits.py`. A test that required a cost of 0 for the merged dates now requires it for one date.
