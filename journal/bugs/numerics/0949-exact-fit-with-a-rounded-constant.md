# An exact fit with a rounded constant column had shifted centers

**Found by** an independent test of [0945](0945-rounding-offsets-changed-results.md). With at most k distinct rows and a constant Unix time,
the job's cost was 0 and the true one 326,700. With nanoseconds, `predict` differed from the labels on 200 of 300 rows.

**Cause.** A cost of 0 skips the rounding check, because values such as 9.99 must still be solved exactly.

**Fix.** The [recorded offsets](1000-refused-constant-column.md) apply at any cost. Unequal errors of that size
[refuse the job](0947-values-merged-across-files.md).

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_exact_fit_with_a_constant_column_is_accurate`.
