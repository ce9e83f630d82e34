# After a restore, the first job of a new dataset needed every node

**Found by** an independent test of the fixes. A dead node blocked the job although a replica had all of its rows.

**Cause.** Each node must list its replicas once per dataset after a confirmed restore, and only a job asked for that.

**Fix.** An ingest's record names the dataset's replicas at its node. If all of them are verified, it counts as the listing.
Exempting new datasets was rejected: one that the restore removed, and that has had ingests since, looks the same.

**Tests.** `test_replica_serves_the_first_job_of_a_dataset_that_is_newer_than_the_restore` and
`test_ingest_does_not_verify_an_unrecorded_replica_at_its_node`.

**Cost.** An ingest reads its node's other manifests of the dataset, and the leader reads the confirmation.
