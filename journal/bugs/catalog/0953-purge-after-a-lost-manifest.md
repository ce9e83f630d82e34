# A purge left labels after a lost manifest

**Found by** an independent test of the operator's tools. After `site-accept` and a purge of the lost partition,
`export-labels` still wrote its IDs.

**Cause.** Garbage collection took the purged partitions only from the manifest, which no longer listed that one.

**Fix.** It adds the catalog's purged partitions that the manifest lacks, unless a restore is unconfirmed.

**Test.** `test_purge_removes_the_labels_of_a_partition_that_was_lost_with_its_manifest`.
