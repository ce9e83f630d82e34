# A drop failed on a full disk

**Found by** an independent test of the operator's tools.

**Symptom.** On a site's full disk, `drop-partition` exited with 4, also with `--purge`, and a retired site kept its purged rows.
No command could free space.

**Cause.** Rows are removed only after a new manifest is durable and recorded, and there was no room for it.

**Fix.** If the manifest of a drop or purge does not fit, the writer removes index files until it does, first those of the removed
partitions. They are caches. A reserve file was the alternative, but existing stores would lack it.

**Tests.** `PartitionTest.DropAndPurgeSucceedOnAFullDisk`.

**Cost.** A job rebuilds a removed index, and waits if it has no room. The drop still fails if all of the dataset's indexes are
smaller than its manifest, or if another writer takes the space first.
