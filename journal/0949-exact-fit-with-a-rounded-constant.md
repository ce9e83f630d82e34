# Open: an exact fit with a rounded constant column has shifted centers

**Found by** an independent test of [0945](0945-rounding-offsets-changed-results.md). With at most k distinct rows and a constant Unix time,
the job's cost was 0 and the true one 326,700. With nanoseconds, `predict` differed from the labels on 200 of 300 rows.

**Cause.** A cost of 0 skips the rounding check, because values such as 9.99 must still be solved exactly.

**Attempt.** Adding the mean error to the results fixed it, but was undone. Comparing the error with the distance between the centers was not tried.

**Test.** `test_exact_fit_with_a_constant_column_is_accurate_or_refused` is expected to fail.
