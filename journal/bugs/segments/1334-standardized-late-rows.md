# With standardization, late rows took their segments' IDs

**Found by** an independent test of the warm start's fixes. All labels changed once k left room for centers on the late rows.

**Cause.** The majority's shift was measured in the new scale, in which it is only a few deviations.

**Fix.** It is measured in the earlier scale, as the changed constants are.

**Test.** `test_standardized_late_rows_take_no_id`.
