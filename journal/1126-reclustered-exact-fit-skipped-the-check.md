# `assign` of a reclustered exact fit skipped the rounding check

**Found by.** an independent test of the fix in [1000](1000-refused-constant-column.md)

**Symptom.** Three GPS points were clustered with k = 3 and reclustered to 2. `exact_cost` was half of the true cost.

**Cause.** Recorded offsets stand for a passed check, but that of an exact fit compares the errors with no cost.

**Fix.** A `recluster` of an exact fit does not inherit them, so its `assign` checks the rounding. Its own `estimated_cost` is still that of
the rounded rows.

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_assign_checks_the_rounding_of_a_reclustered_exact_fit`.
`test_recluster_of_an_exact_fit_has_the_cost_of_the_original_rows` is expected to fail.
