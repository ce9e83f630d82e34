# Open: new segments with most rows take unchanged segments' IDs

**Found by** an independent test of the warm start's fixes. They differed in a formerly constant column, and 25 to 32% of the other labels changed.
The rule for late rows caused this, and stays, since 75 to 100% changed in the cases that it fixed.

**Cause.** The unchanged segments count as late rows.

**Untried.** Counting the earlier IDs without an unshifted candidate, instead of rows.

**Test.** `test_new_segment_with_most_rows_takes_no_id` and `test_standardized_new_segment_with_most_rows_takes_no_id` are expected to fail.
