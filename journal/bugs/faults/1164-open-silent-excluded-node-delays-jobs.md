# Open: after a restore, a silent excluded or retired node delays each job

**Found by** an independent test of the fixes for restores. With the node paused, jobs took 10.2 s instead of 0.2 s.

**Cause.** The one attempt to list its replicas has the progress timeout of any call.

**Why it is open.** The 0.5 s timeout of other optional probes was rejected from the code: a job would then
[omit the replica](../catalog/0907-open-replicas-at-excluded-nodes.md) of a node that is only slow. That is worse than the delay.

**Test.** `test_job_does_not_wait_for_the_progress_timeout_of_an_excluded_node` is expected to fail.
