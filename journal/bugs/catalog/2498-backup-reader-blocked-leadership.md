# After any purge, a reader of the SQLite file kept a coordinator from leading

**Found by** an independent review.

**Cause.** Each start repeats the erasure of purged rows from the row cache, which ends by truncating SQLite's write-ahead log. A reader prevents that.

**Fix.** The start continues, and the maintenance task repeats the erasure. A purge itself still fails until it has succeeded.

**Cost.** None.

**Tests.** `test_coordinator_leads_while_a_backup_reads_the_job_store_after_a_purge`.
