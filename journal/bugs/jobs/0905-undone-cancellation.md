# A cancellation that a failover undid left the job failed

**Found by** an independent test of the fixes. `cancel` was answered with `unavailable` while the replica was down.
After the replica's promotion, the job failed with "cannot store blob".

**Cause.** Storing a blob saw the unreplicated cancellation and rolled back, which waits for no replica.

**Fix.** Before it reports that the job has ended, the store reads the job again and waits for the replica. If the job is
then active, the write is retried.

**Test.** `test_job_continues_after_a_failover_has_undone_its_final_state`.
