# Lost jobs raised no alert

**Found by** an independent test of operations, after a recovery on an empty job store.

**Cause.** A lost job is stored as `failed`, and never changes its state, which is what `finished_jobs_total` counts. A new coordinator also has no earlier sample from which that counter could increase.

**Fix.** The gauge `lost_jobs` counts the lost and damaged jobs until they are deleted, and `CoresetJobsLost` fires while it is positive.

**Cost.** Each scrape walks the job index in memory.

**Test.** `test_alert_fires_until_the_jobs_that_a_restore_has_lost_are_deleted`.
