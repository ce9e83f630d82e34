# A reclustered exact fit skipped the rounding check

**Found by.** an independent test of the fix in [1000](1000-refused-constant-column.md)

**Symptom.** Three GPS points were clustered with k = 3 and reclustered to 2. `exact_cost` was half of the true cost.

**Cause.** Recorded offsets stand for a passed check, but that of an exact fit compares the errors with no cost.

**Fix.** An exact fit records its center count and its rows' squared rounding errors. A `recluster` to fewer centers compares them with its
cost, and is refused at the same limit as a job with that `k`. It cannot report the true cost instead, since no node has the source values.
It does not inherit the offsets either, so its `assign` checks the rounding.

**Limit.** An exact fit from before algorithm version 11 has no such record, and `recluster` contacts no site. Its `rerun` has one.

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_recluster_of_an_exact_fit_is_refused_if_rounding_changes_its_cost`,
`test_recluster_of_an_exact_fit_of_prices_has_the_cost_of_a_job`, `test_assign_checks_the_rounding_of_a_reclustered_exact_fit`.
