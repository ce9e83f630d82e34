# A restore undid a purge that had changed no partition

**Found by** an independent test of the catalog. A purge ran at a holder that never had the dropped rows. After a restore of the
job store, the other holder kept them, and a rerun read them.

**Cause.** The purge committed no version, so only the catalog had it.

**Fix.** A purge commits a version, unless the manifest has a purge of that name and the catalog lists no unpurged earlier contents.
A retry thus adds no version. Committing on every attempt was tried first, and broke that rule.

**Test.** `test_purge_that_changes_no_partition_outlives_a_restore` and `test_second_purge_of_a_name_outlives_a_restore`.

**Cost.** The catalog's reply to a holder lists the digests of dropped partitions too.
