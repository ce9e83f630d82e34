# A purge of another partition erased rows on a disk that was newer than the catalog

**Found by** an independent test of recent fixes. A partition was purged, and ingested again on a new disk after the backup. Another partition was
purged later. After a restore that was confirmed without that disk's acceptance, its daemon erased the only copy of the first partition.

**Cause.** [The purge of an outdated disk](1242-purge-missed-an-older-disk.md) compared a partition's order with the last purge of any name.

**Fix.** It erases purged contents only if they precede a purge of their own name or of all names, or are no later than the holder's last recorded
order. In the second case the catalog is not older than them, so it also covers an append that another name's purge has erased.

**Tests.** `test_purge_of_another_partition_spares_the_later_rows_of_a_new_disk`. `test_purge_of_a_converted_append_reaches_an_older_disk` guards the second case.
