# Open: after a restore, a dead node blocked jobs although a replica had its rows

**Found by** an independent test of the fixes. The node had a replica that was newer than the backup, of a site that the
operator had retired again.

**Cause.** That replica blocked no job, but kept the node's listing of replicas unverified, so every job required it.

**Attempt.** Replicas of a site that was retired after the restore did not count against the listing. An independent test then returned
that site, and a job was done with 350 of 410 rows, since the listing stayed verified. That is worse than waiting, so the fix was undone.
Making a site's return invalidate the listings was not tried.

**Tests.** `test_replica_of_a_site_that_is_retired_again_does_not_keep_its_node_required` is expected to fail.
`test_returned_site_does_not_omit_a_replica_that_the_backup_lacks` fails with the undone fix.
