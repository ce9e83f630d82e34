# Open: the retry of an interrupted ingest is recorded, and then refused

**Found by** an independent test of recent fixes. During a restore, until the other holders are accepted, it exits with 8 and says that nothing was changed. No rows are lost.
The refusal of late retries caused this, and stays, since those lost rows.

**Cause.** The command completes the interrupted one first, and then finds its rows unchanged.

**Untried.** Treating the partitions that this run has recorded as a duplicate, with their old order.

**Test.** `test_interrupted_ingest_can_be_repeated_during_a_restore` is expected to fail, and has a passing control.
