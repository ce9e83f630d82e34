# Rollbacks of the job store went undetected

**Found by** a review of the documented limits. With a site restored too, a job was done without acknowledged rows after
a restore of the whole directory, point-in-time recovery, or the promotion of a replica that lagged.

**Cause.** The only evidence was a count beside the SQLite file, which was not synced and counted as 0 if missing, and
two object IDs on PostgreSQL. The sites had seen the later state, but that blocked at most their own rows.

**Fix.** The count is synced, records its file's creation time, and must exist. The PostgreSQL identity includes the
timeline unless the replicas are synchronous, and a new timeline ends the leader's term, whose memory may be newer than
the store. Each node keeps the ID of the last job of its last two epochs. A job or an acknowledged version that the
store lacks marks it as restored. Job IDs were chosen over a counter, which later commits catch up with and which needs
a history of epochs. Evidence from before the confirming epoch is ignored. No fix is possible if every node that saw the
later state is rolled back by a volume snapshot too.

**Test.** `test_restored_directories_of_the_job_store_and_a_site_need_a_confirmation`,
`test_new_timeline_without_synchronous_replicas_needs_a_confirmation`,
`test_another_site_reveals_a_volume_snapshot_of_the_job_store_and_a_site`,
`test_sites_reveal_a_done_job_that_a_promoted_replica_lacks`.

**Cost.** Job store version 3. One more sync per catalog write on SQLite, and per job at each node. A store that is
copied elsewhere needs `confirm-restore`.
