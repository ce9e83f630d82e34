# Deleting a job took the rows of its recluster jobs

**Found by** an independent test of the core. Their `assign` was refused within the retention period.

**Cause.** A recluster job has no pin, and relied on its source's.

**Fix.** The entry that deletes a job passes its pin to those recluster jobs. Pinning at their start would have made them need the log's quorum.

**Test.** `test_recluster_job_keeps_its_rows_after_its_source_is_deleted`, `ReclusterJobsInheritThePinOfADeletedJobUntilTheirRetentionEnds`.

**Cost.** Dropped rows stay until the recluster job's retention ends.
