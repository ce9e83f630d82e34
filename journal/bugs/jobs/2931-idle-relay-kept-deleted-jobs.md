# A relay without sites kept a deleted job's rows

**Found by** an independent test of erasure.

**Cause.** Only a job's release carried the retention, and it goes only to the job's regions.

**Fix.** `CacheNotifier` also sends it to the other relays when a job is done, and to all after a deletion, until each has answered. A new leader does so once if the log has a deletion.

**Test.** `test_deleted_or_replaced_job_leaves_no_rows_at_the_relay_of_a_region_without_sites`.

**Cost.** One small notification per such relay and job, and per relay after deletions.
