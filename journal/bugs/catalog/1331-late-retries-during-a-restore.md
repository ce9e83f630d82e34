# Two kinds of late retry undid an ingest during a restore

**Found by** an independent test of recent fixes. They are an empty `--replace`, and an unchanged ingest with a key that another
holder used after the backup.

**Cause.** The refusal of unchanged ingests needs a partition, and the restored catalog takes the lost key for a new one.

**Fix.** Every ingest [waits for the acceptances](1500-ingests-wait-for-acceptances.md); that entry has the cost.

**Test.** `test_unchanged_retry_during_a_restore_undoes_no_ingest`.
