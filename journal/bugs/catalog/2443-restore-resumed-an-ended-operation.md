# A restored job store ran an ended operation

**Found by** an independent test of the operator's tools. A backup had a `--replace` as running, which was then cancelled. After the restore it ran, and 3,000 rows became 10. A finished export likewise overwrote newer labels.

**Cause.** A new leader resumed whatever the job store had as running.

**Fix.** Only the log says what runs, and which key belongs to which operation (journal 2440).

**Tests.** `test_restored_job_store_does_not_resume_a_cancelled_operation`, `test_operations_after_the_backup_keep_their_keys_and_the_running_ones_fail`, `OperationImportTest`.
