# A second restore dropped a day that a directory ingest had kept

**Found by** an independent test of recent fixes. One holder dropped or purged a day after the backup. After a restore, another ingested a
directory with that day and a new one, without a key. Restoring the same backup again lost the first day.

**Cause.** Only the catalog has the kept day's new order. Storing it on the disk made [a late retry](1401-retry-during-a-restore.md) permanent.

**Fix.** The ingest [waits for the acceptances](1500-ingests-wait-for-acceptances.md); that entry has the cost. It then sees the drop, and stores the day again.

**Test.** `test_day_that_a_directory_ingest_kept_outlives_a_second_restore`.
