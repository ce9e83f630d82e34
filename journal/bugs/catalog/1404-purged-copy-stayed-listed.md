# A holder stayed listed for a partition whose files a purge had removed

**Found by** an independent test of recent fixes. A replica lacked its newest manifest while a partition was purged and ingested again.
After that manifest was restored, jobs that needed the replica failed with `data_loss`.

**Cause.** [The purge of an outdated disk](1242-purge-missed-an-older-disk.md) left no record of its removal, and the contents were current again.

**Fix.** It first stores the marker of a collected partition. A holder that follows the catalog drops its copy of any current partition with that marker.

**Test.** `test_restored_manifest_lists_no_partition_whose_files_a_purge_removed`.
