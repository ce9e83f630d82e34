# The results of many lost jobs were never erased

**Found by** a review of the code, and shown on PostgreSQL with `max_locks_per_transaction = 10` and 800 tables of jobs that a restore had removed.
Every attempt to drop them ended with "out of shared memory", so their samples stayed.

**Cause.** One transaction dropped all of them, and held the locks of each.

**Fix.** Each table has a transaction of its own.

**Test.** `test_tables_of_lost_jobs_are_dropped_if_their_locks_exceed_the_lock_table`.

**Cost.** One commit for each lost job.
