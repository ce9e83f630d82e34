# A job was done before the log had recorded a promotion

**Found by** an independent test of the fix. The former primary returned within one heartbeat interval, took over, and ran the job again.

**Cause.** The log learned the new timeline only from its next call to the job store, and a job's result needs no such call.

**Fix.** A successful response about jobs waits until a committed entry has the timeline that the transactions have seen.

**Cost.** One change of members before the first such response. After a promotion without a write quorum, jobs are unavailable until the quorum returns.

**Tests.** `TimelineTest.WaitCommitsAPromotionBeforeTheNextHeartbeat` and `test_former_primary_stands_by_once_the_promoted_server_has_shown_a_job`.
