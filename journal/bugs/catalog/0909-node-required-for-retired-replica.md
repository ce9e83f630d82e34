# After a restore, a dead node blocked jobs although a replica had its rows

**Found by** an independent test of the fixes. The node had a replica that was newer than the backup, of a site that the
operator had retired again.

**Cause.** That replica blocked no job, but kept the node's listing of replicas unverified, so every job required it.

**Failed attempt.** Such replicas did not count against the listing. After the site's return, a job was done with 350 of 410 rows.

**Fix.** The job store keeps the unrecorded replicas of each complete listing. A job requires the node only while one of
them is unverified and its site is neither excluded nor retired, so a return needs no invalidation.

**Tests.** `test_replica_of_a_site_that_is_retired_again_does_not_keep_its_node_required`,
`test_listed_replica_blocks_only_jobs_of_its_site_once_its_node_is_dead` and, against the failed attempt,
`test_returned_site_does_not_omit_a_replica_that_the_backup_lacks`.

**Cost.** One row of `verified_holders` per such replica.
