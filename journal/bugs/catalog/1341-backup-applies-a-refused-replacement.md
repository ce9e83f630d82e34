# Open: a disk backup can still apply a refused replacement

**Found by** an independent test of recent fixes. The disk was copied between the manifest and its refused record. Its acceptance
dropped an acknowledged partition after a later `--replace`, a restore of the job store or a repair.

**Cause.** The catalog then no longer shows that the record was refused.

**Tried, and undone.** `f28ba89` inferred the refusal from the catalog's later state. An independent test showed that it also rolled back acknowledged
replacements and erased their rows: after a second restore of that backup, and after one day had been reverted. Those are likelier than this bug.
After a restore of the job store, no evidence of the refusal remains.

**Test.** `test_disk_backup_with_a_refused_replacement_keeps_earlier_partitions` is expected to fail, and has a passing control.
