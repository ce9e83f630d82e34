# The status permitted a restore that lost commits

**Found by** independent tests of the core and of the operator's tools. The log was "repaired" while a member lagged, while the job store was the only member, and while a relay wrote to a deleted file.

**Cause.** A member stayed current once it had caught up, the member count was ignored, and a replica trusted its open file.

**Fix.** Each reply decides whether its member is current. The status also needs an answer to its own probe, and the entry that gives the member its vote.
A single member is never repaired, and the first relay that catches up joins it. A relay compares its file's status with the path's before it acknowledges anything, and loads it again after a change.
The job store checks its file and its last entry likewise. `/v1/health` names a log that cannot commit.

**Cost.** Two more `open` and `fstat` calls per write at a relay, and one more query per heartbeat at the job store. Their time was not measured.

**Tests.** `MemberStatusTest`, `LogFileTest.FileThatAnotherProgramHasChangedAcknowledgesNothing`, `LogTablesTest.ReplicaThatWasRemovedWhileInUseDoesNotVote` and `test_rebuilt_relay_joins_a_job_store_that_is_the_only_member`.
