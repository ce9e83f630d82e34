# The erasure search could miss rows that moved between files

**Found by** repeating `test_erasure_histories.py` on an overloaded host. In 1 of 32 runs, the search did not find rows in every kind of file, although all kinds had them afterward. The assertion did not name the kind.

**Cause.** The search had two gaps. It could read `jobs.sqlite` before a checkpoint and `jobs.sqlite-wal` after it, which is the likely cause: that run's log had been checkpointed since the last night. It also skipped a file that was renamed after the listing.
Both could hide purged rows too.

**Fix.** It reads the log first, and starts again if a file has vanished. The assertion names the missing kinds.

**Test.** `test_search_finds_rows_that_move_after_its_first_read`.
