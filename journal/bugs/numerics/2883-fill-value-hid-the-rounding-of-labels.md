# A fill value hid the rounding that it caused from `assign`

**Found by** an independent test of the analytics. A new day had one row with 0 in a column of dates. `assign --newest` was done, and 22% of the day's labels were not the nearest center's. One zero vector did the same under cosine distance.

**Cause.** The 0 denied the partition an origin, so float32 rounded its dates to even numbers. The job compared that error with the rows' total cost, to which the fill row added 4·10¹⁴. In a clustering job that row gets its own center. Under cosine distance no error was counted.

**Fix.** The error is also compared with the mean cost of the job that made the centers. For that, each column's error is limited to what values as large as the median center's can have.
Without the limit, one row of 3·10¹⁴ among small values would refuse a day whose labels are all right.

Under cosine distance the rows' length comes from the inliers. The first version took the largest magnitude, which a large fill value sets.

**Not covered.** The centers of an exact fit have no cost to compare with. One rounded partition among thousands stays below the limit, as it does in a clustering job.

**Tests.** `test_float32_limits.py`.
