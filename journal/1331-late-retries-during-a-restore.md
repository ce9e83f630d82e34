# Open: two kinds of late retry undo an ingest during a restore

**Found by** an independent test of recent fixes. They are an empty `--replace`, and an unchanged ingest with a key that another
holder used after the backup.

**Cause.** The refusal of unchanged ingests needs a partition, and the restored catalog takes the lost key for a new one.

**Untried.** Refusing both until the site's other holders are accepted.

**Test.** `test_unchanged_retry_during_a_restore_undoes_no_ingest` is expected to fail, and has a passing control.
