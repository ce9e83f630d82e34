# Adoption deleted the last copy of a partition

**Found by** an independent test of [the rules for adoption](2700-adoption-applied-the-rules-for-retries.md). A `--replace` repeated one day and added another. The node lost all files of the first, and the log lost the commit.
`site-accept --adopt all` then removed the first day, and its replica deleted the only copy.

**Cause.** A partition counted as replaced if the holder once had it and its view did not list it. That also holds after lost files, an eviction or a lost view.

**Fix.** A removal needs a record. The view keeps the object IDs and the checksums of the names of the disk's last replacement that changed a partition.
Adopting one of those objects removes the partitions that the holder had and that this replacement omitted, which includes the effect of earlier lost ones. Those that the view lists as removed but pinned also go.

**Rejected.** Keeping only the partitions of which another holder has a copy: the log may have lost that transfer too. The names in each header: their total size is quadratic.

**Cost.** 16 bytes in the view per partition of the last replacement. Earlier releases ignore the field.
Without the record, such as after a `--replace` by an earlier release or a crash before the view was written, the replaced partitions stay until the operator drops them.

**Tests.** `ReplacementKeepsARepeatedPartitionWhoseFilesTheHolderHasLost` and `SuccessiveReplacementsRemoveThePartitionsThatTheLastOneOmitted` in `acceptance_test.cc`.
