# A relay whose directory was rolled back reported too few bytes

**Found by** a review of the journal, as the limit of [1860](../../decisions/faults/1860-charging-a-lost-relay-session.md). Reproduced with 5.1 MB reported and 6.2 MB carried on a region's site links.

**Cause.** The coordinator trusted the bound on the restarted relay's disk, which was that of an earlier moment.

**Fix.** The bound counts its raises, and each site call carries that count. A site remembers it, and returns it to the job's other sessions. The rolled back relay has also lost what it fetched since,
so it or another relay calls those sites again. If one has seen a higher count than the disk's, the session is charged all that it was allowed, as after a lost directory.

**Cost.** 13 bytes per site call. `session-marks` has version 2, and the stored ledger a new field.

**What remains.** If the sites that were called since have restarted too, no node remembers those calls. That state equals the one after a power loss of the region at the earlier moment.
Charging every such power loss in full would bring back the refusals of 1860.

**A directory that is lost repeatedly** can still get the job refused, and no fix exists: each loss fetches the reservoir again, and the budget is finite. The charges are real bytes. With one dominant region, k = 100 and d = 256:

| Losses | State | Reported, MB | Carried, MB | Budget, MB |
|---|---|---|---|---|
| 0 | Done | 42.0 | 42.0 | 123.4 |
| 1 | Done | 77.6 | 77.3 | 123.4 |
| 2 | Done | 113.1 | 112.6 | 123.4 |
| 3 | Refused | 123.2 | 122.3 | 123.4 |

**Tests.** `test_report_covers_the_bytes_that_a_rolled_back_relay_has_forgotten`, `ByteLedgerTest.LostSessionIsChargedInFullIfASiteHasSeenALaterBound`.
