# A paused holder blocked a job although its replica was healthy

**Found by** a benchmark of replicas, in which `sample` took 10 to 34 s instead of 1 s. It was first taken for a matter of speed. A CI run then showed that
`test_job_leaves_a_paused_relay_and_a_paused_holder_before_any_call_times_out`, whose progress timeout is an hour, sometimes does not end.
Under load, 16 repetitions had not ended after 45 s. With the fix, 48 of 48 passed beside them.

**Cause.** The relay's byte limit denied the call to the replica, and a denied call was never repeated. The first call then ran to its progress timeout.

**Fix.** A denied call is repeated when bytes are free. If the first holder is silent, its call ends, so that the coordinator can raise the limit, and the
replica is asked first. To tell a silent holder from a slow one, holders of replicated sites send heartbeats every 125 ms, within each call's byte bound.

**Tests.** `HedgingTest`, and the test above.
