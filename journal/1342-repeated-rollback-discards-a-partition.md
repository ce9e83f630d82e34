# Open: accepting a disk backup discards a partition that it holds

**Found by** an independent test of recent fixes. The backup had it from a replacement that was rolled back; it was acknowledged only after the backup.
The repeated rollback caused this, and stays, since earlier rows were lost without it.

**Cause.** `repeat_lost_rollback` discards the whole version.

**Untried.** Keeping the entries that are current in the catalog.

**Test.** `test_disk_backup_with_an_interrupted_replacement_keeps_a_current_partition` is expected to fail, and has a passing control.
