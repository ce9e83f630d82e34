# A restarted relay was charged for bytes that it never sent

**Problem.** The coordinator allows each relay session about a tenth of the budget ahead of its reports, and could replace that
charge only with a report of the same session. One SIGTERM to each of four relays charged 1,651 of 4,120 MB that were never sent, and
the job was refused.

| Option | Outcome |
|---|---|
| Smaller allowances | Each extension is a round trip on the thin link: 32 of them would add 5 s to a job without faults |
| The relay answers its open calls when it gets SIGTERM | Does nothing for a crash or a power loss |
| The sites report what they exchanged with the lost session | Needs every holder to answer and none to have restarted, although a relay with stored slices calls few of them |
| **The relay syncs a bound ahead of its site calls, and reports it after a restart** | Chosen |

The bound covers the open calls' reservations, and moves in steps of 1/32 of the session's byte limit. It is lowered without a sync.
A write that fails ends the session, and its successor has no bound, so a failed disk costs bytes but does not stop a job.

**By itself,** before relays stored their slices: the same four restarts on 8 million `embeddings` rows with k = 1,000 end done, with
780.6 MB reported and 771.5 MB carried.

**Limit.** A directory that is rolled back has too low a bound, which [2802](../../bugs/faults/2802-rolled-back-relay-reported-too-few-bytes.md) detects.

**Tests.** `SessionMarksTest`, `ByteLedgerTest.RestartedRelayReplacesTheChargeOfItsLostSessionWithItsBound`. The simulation checks that
the reported bytes cover the carried ones under power losses.
