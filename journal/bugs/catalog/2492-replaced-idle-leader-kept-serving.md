# A replaced leader kept serving while it was idle

**Found by** an independent test of the core. It stayed ready and served a job that its successor had deleted.

**Cause.** As in 2491: it made no call that could show the later epoch.

**Fix.** The heartbeat shows it within 20 s. A leader that reaches no member still serves, since a cut region must be able to fetch its results.

**Cost.** As in 2491.

**Tests.** `IdleLeaderTest.LearnsThatItWasReplaced` and `test_idle_leader_stands_by_for_another_job_store`.
