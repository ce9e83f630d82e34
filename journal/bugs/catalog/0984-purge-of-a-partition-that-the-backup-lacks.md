# After a restore, the purge of a converted partition missed its replaced append

**Found by** an independent test of the catalog's fixes. The partition was added and dropped after the backup. Its purge
listed no job, and the rows stayed in a pinned append.

**Cause.** The [purged contents](0978-purge-after-a-conversion.md) came only from the catalog's history, which lacked the partition.

**Fix.** The purged digests and [file checksums](0991-purge-of-appends-from-job-store-2.md) in the holder's record count too.

**Test.** `test_purge_of_a_partition_that_the_backup_lacks_covers_the_replaced_appends`.
