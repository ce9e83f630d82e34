# Accepting a disk backup applied part of a refused replacement

**Found by** an independent test of recent fixes. A disk was copied between a replacement's manifest and its refused record. Accepting that copy dropped a
partition, and did not add the new one.

**Cause.** The copy lacked the [rollback](1147-refused-ingest-is-partly-applied.md), so its record had the refused removal.

**Fix.** `site-accept` repeats the rollback if the disk's newest version is unacknowledged, and the catalog has recorded either its rollback, or a later
version of that store without its removal.

**Rejected fix.** Ignoring the removal in the catalog would still lose a partition that only this holder has.

**Test.** `test_disk_backup_with_a_rolled_back_replacement_drops_nothing`.
