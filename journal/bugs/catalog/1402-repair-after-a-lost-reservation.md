# A repair let an interrupted replacement drop a later ingest

**Found by** an independent test of recent fixes. A replacement was interrupted, a restore was confirmed, and another holder ingested an old partition
again without a key. After damage to both copies of the site's entry, the repair dropped that partition.

**Cause.** [The repair](0993-interrupted-replacement-at-a-rebuilt-entry.md) assumed that such an ingest stores its order on its disk. It does so only if it sees the
replacement's reservation, which the restore had lost.

**Fix.** The repair applies that removal only if its holder's reservation covers its order.

**Cost.** After all three faults, the site keeps the partitions that the unacknowledged replacement would have dropped.
A second restore instead of the damage is [still open](1208-second-restore-applies-an-interrupted-drop.md).

**Test.** The `damage` cases of `test_unkeyed_ingest_prevails_over_a_replacement_whose_reservation_was_lost`.
