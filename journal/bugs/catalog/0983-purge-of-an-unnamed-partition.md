# The purge of an unnamed partition missed replaced appends with the same file

**Found by** an independent test of the catalog's fixes. The rows stayed in a pinned append, its job was not listed, and the
job could be rerun.

**Cause.** Only named partitions were [matched by their contents](0978-purge-after-a-conversion.md).

**Fix.** Every purged partition is.

**Test.** `test_purge_of_an_unnamed_partition_covers_the_replaced_appends_of_its_files`.
