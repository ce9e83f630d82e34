# After a restore, a dead node blocked jobs although a replica had its rows

**Found by** an independent test of the fixes. The node had a replica that was newer than the backup, of a site that the
operator had retired again.

**Cause.** That replica blocked no job, but kept the node's listing of replicas unverified, so every job required it.

**Fix.** Replicas of a site that was retired after the restore do not count against the listing. Those of a site that one
job excludes still do, since the next job may need them.

**Test.** `test_replica_of_a_site_that_is_retired_again_does_not_keep_its_node_required`.
