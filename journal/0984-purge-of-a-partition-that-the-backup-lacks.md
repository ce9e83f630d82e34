# After a restore, the purge of a converted partition missed its replaced append

**Found by** an independent test of the catalog's fixes. The partition was added and dropped after the backup. Its purge
listed no job, and the rows stayed in a pinned append.

**Cause.** The [purged contents](0978-purge-after-a-conversion.md) came only from the catalog's history, which lacked the partition.

**Fix.** The purged digests in the holder's record count too.

**Test.** `test_purge_of_a_partition_that_the_backup_lacks_covers_the_replaced_appends`.

**Open.** An append that had only some of the partition's files is still missed. Sending file checksums in the record was
rejected: the holder discards them when it collects the dropped partition. That case of the test is marked as expected to fail.
