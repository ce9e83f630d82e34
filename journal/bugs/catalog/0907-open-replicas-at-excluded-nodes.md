# After a restore, a job omitted a newer replica at the node of an excluded or retired site

**Found by** an independent test of the fixes. The replica was ingested with the API token after the backup, and
`confirm-restore` ran without `site-accept` for it. The job had 300 of 330 rows.

**Cause.** Only the nodes of probed sites listed their replicas.

**Fix.** Every node in a job's regions does. Excluding or retiring a site is how an operator runs jobs without its dead
node, so such a node gets one attempt per job until it has answered. The relay marks each complete listing in its reply.

**Tests.** `test_replica_at_the_node_of_an_excluded_or_retired_site_is_not_omitted` and
`test_excluded_node_that_fails_its_listing_is_asked_again`.

**Cost.** A change of the protocol. After a restore, such a node that is silent [delays each job](../faults/1164-open-silent-excluded-node-delays-jobs.md) by a call's timeout.

**Open.** While that node stays down, jobs omit the replica: only its disk knows of it. The one alternative is to require the
node, which `test_lost_site_that_is_retired_after_the_restore_blocks_no_job` forbids. One case of the second test is expected to fail.
No fix is possible within those rules: the backup and all reachable disks have the same bytes whether or not the ingest ran. Storing the
replica's existence at a second node would make its ingest depend on that node. `replica_of` in the configuration is such a record, and closes the gap.
