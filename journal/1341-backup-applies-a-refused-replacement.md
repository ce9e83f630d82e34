# Open: a disk backup can still apply a refused replacement

**Found by** an independent test of recent fixes. The disk was copied between the manifest and its refused record. Its acceptance
dropped an acknowledged partition after a later `--replace`, a restore of the job store or a repair.

**Cause.** The catalog then no longer shows that the record was refused.

**Untried.** Matching a removal by its order as well as its name, which covers the first case.

**Test.** `test_disk_backup_with_a_refused_replacement_keeps_earlier_partitions` is expected to fail, and has a passing control.
