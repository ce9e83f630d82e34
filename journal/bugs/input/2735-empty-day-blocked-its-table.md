# A finished day without rows blocked its table while another day was staged

**Found by** an independent test of the fix for [unfinished days](2511-unfinished-day-was-empty.md). Each ingest of the table exited with 5 during any write.

**Cause.** The table's staging directory counted against every empty day, whatever it staged.

**Fix.** It counts only if it has that day, or no partition yet. A writer creates a day's final directory at its commit, so an existing one is older than a write that has not staged it.

**Cost.** One listing of the staging directory for each day, while it exists.

**Test.** `test_finished_day_without_rows_does_not_block_a_later_day`.
