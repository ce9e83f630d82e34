# Initial centers were not checked against rows that arrived later

**Found by** an independent test of the clients. Centers with columns (x, y) and later rows with (y, x) gave swapped
segment IDs.

**Cause.** The names were compared only at submission, when the selection had no schema, and were not stored.

**Fix.** They are stored with the job, and compared again where it loads the centers. They have their own blob, so the
centers' digest is unchanged.

**Test.** `test_initial_centers_are_checked_against_rows_that_arrive_after_the_submission`.
