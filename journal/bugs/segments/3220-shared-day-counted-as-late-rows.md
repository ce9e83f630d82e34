# The shared day of a window counted as late rows

**Found by** an independent test of [2882](2882-ids-beside-changed-columns.md). In a two-day window of 6,000, 1,000 and 200 rows, the shared day's IDs changed, unlisted. The test of the fix showed the same for 200, 1,000 and 6,000 rows.

**Cause.** A day counted as late rows if it was under a fifth of its night, whatever the other night had of it.

**Fix.** `find_majority_shift` returns no shift if one night has a fifth or more of the rows that the other has at its majority value. Those rows have stayed, so the earlier centers do not describe the night, and all IDs are listed.

**Cost.** Late rows that exceed a fifth of their own day also list all IDs, even beside a much larger day.

**Test.** `test_rows_that_stay_in_a_window_of_two_days_keep_their_ids_or_are_listed`.
