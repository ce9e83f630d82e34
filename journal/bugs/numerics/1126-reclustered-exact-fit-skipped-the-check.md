# A reclustered exact fit skipped the rounding check

**Found by.** an independent test of the fix in [1000](1000-refused-constant-column.md)

**Symptom.** Three GPS points were clustered with k = 3 and reclustered to 2. `exact_cost` was half of the true cost.

**Cause.** Recorded offsets stand for a passed check, but that of an exact fit compares the errors with no cost.

**Fix.** An exact fit records its center count and its rows' squared rounding errors. A `recluster` to fewer centers compares them with its
cost, and is refused at the same limit as a job with that `k`. It cannot report the true cost instead, since no node has the source values.
It does not inherit the offsets either, so its `assign` checks the rounding.

**Open.** An exact fit from before algorithm version 11 has no such record, and `recluster` contacts no site. Its `rerun` has one.
The job store holds only the rounded rows, which equal those of an exact float32 input, so no check there can tell the two apart. Assuming
the largest possible errors would refuse exact data, such as consecutive integers near 10⁶.
`test_recluster_of_an_earlier_exact_fit_is_accurate_or_refused`, on a job store of 6a70870, gets 0.78 for 0.42 and is expected to fail.

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_recluster_of_an_exact_fit_is_refused_if_rounding_changes_its_cost`,
`test_recluster_of_an_exact_fit_of_prices_has_the_cost_of_a_job`, `test_assign_checks_the_rounding_of_a_reclustered_exact_fit`.
