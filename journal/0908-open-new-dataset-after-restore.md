# Open: after a restore, the first job of a new dataset needs every node

**Found by** an independent test of the fixes. A dead node blocked the job although a replica had all of its rows. This
is a regression from the listing of replicas, which prevents partial results and therefore stays.

**Cause.** Each node must list its replicas once per dataset after a confirmed restore.

**Why it is open.** Exempting a dataset whose recorded versions all follow the confirmation was considered and rejected:
a dataset that the restore removed, and that has had ingests since, looks the same, and its jobs would omit the rows of
unrecorded replicas. A fix needs a node to report its replicas when it ingests. None was implemented.

**Test.** `test_replica_serves_the_first_job_of_a_dataset_that_is_newer_than_the_restore`, an expected failure.
