# A restore of the job store deleted a replicated site's newer partitions

**Found by** an independent test of the operator's tools. After the documented steps, a job had 1,500 of 3,500 rows, and
the files were gone at both holders. Restoring a backup of release 0.1.0 likewise deleted every older row of a site that
had committed since.

**Cause.** With a replica, an acceptance added no partition, since the holder might be stale. The holders then took the
missing names for drops.

**Fix.** An acceptance merges the disk's commands by their orders ([0600](0600-order-of-commands.md)). A holder follows
no drop until the catalog has its acknowledged versions. If two acknowledged appends have one name, the acceptance is
refused with the remedy.

**Test.** `test_holders_rebuild_a_restored_catalog_in_either_sequence`, and on both back ends
`test_documented_restore_keeps_every_acknowledged_partition_at_both_holders`.
