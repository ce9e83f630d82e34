# Accepting a disk backup discarded a partition that it held

**Found by** an independent test of recent fixes. The backup had it from a replacement that was rolled back; it was acknowledged only after the backup.
The repeated rollback caused this, and stays, since earlier rows were lost without it.

**Cause.** `repeat_lost_rollback` discarded the whole version.

**Fix.** The repeated rollback keeps the version's partitions that are current in the catalog, in the same manifest write. If it keeps any rows, it does not
return what the version removed and the catalog has dropped too, or has with other columns: that could count rows twice, or mix two schemas.

**Cost.** None.

**Tests.** `test_disk_backup_with_an_interrupted_replacement_keeps_a_current_partition` and `test_repeated_rollback_keeps_later_ingests_and_drops`.
