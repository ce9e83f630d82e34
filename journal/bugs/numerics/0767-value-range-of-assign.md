# `assign` on later rows overflowed, and ignored their rounding

**Found by.** an independent test of the clients

**Symptom.** Values of 1e21 under an earlier job's standardization gave an infinite cost. On float64 rows that a clustering job
refuses for their rounding, `exact_cost` was 0.065 times the true cost.

**Cause.** The sites took standardized values to be small, which holds only for the job's own rows. The rounding check ran only in
a clustering job.

**Fix.** The sites compute in float64 ([0748](0748-assign-compared-in-float32.md)). They also report their rounding error, and the
job is refused if it could change the cost by more than ε, unless the fit is exact
([0772](0772-assign-refused-an-exact-fit.md)).

**Test.** `tests/interfaces/test_later_rows.py`: `test_cost_of_rows_far_outside_the_standardized_range_is_exact` and
`test_assign_refuses_rows_that_float32_does_not_resolve`.

**Cost.** Nine bytes in a site's reply.
