# The retry of an interrupted ingest was recorded, and then refused

**Found by** an independent test of recent fixes. During a restore, until the other holders are accepted, it exits with 8 and says that nothing was changed. No rows are lost.
The refusal of late retries caused this.

**Cause.** The command completes the interrupted one first, and then finds its rows unchanged.

**Fix.** The retry [waits for the acceptances](1500-ingests-wait-for-acceptances.md) before it records the interrupted command. Until then it is refused and changes nothing,
and afterwards it succeeds.

**Test.** `test_interrupted_ingest_can_be_repeated_during_a_restore`. Its interrupted ingest needs the acceptances too, so a change of leader now loses them.
