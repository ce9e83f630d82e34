# A lost replacement without an adopted object removed nothing

**Found by** an independent test of [3000](3000-adoption-deleted-the-last-copy.md). The log lost a `--replace` and the correction of its only partition. After `site-accept --adopt all`, jobs also read the replaced rows.
The same followed a replacement that had only removed partitions.

**Cause.** Only the commit of one of the replacement's objects carried its removals. Without one, nothing showed whether the log had lost the replacement, or had it and the disk had lost later partitions.

**Fix.** The view's record has the version that the replacement committed. If the log's version of the site is lower, the replacement is lost, and `--adopt all` first commits its removals in an adoption without an object.
They cover the same partitions as in 3000. An explicit `--discard` turns this off, since the operator may not want that command.

**Open.** The rows stay if other holders have since raised the version that far, or if an earlier release wrote the record.

**Cost.** One field in the view, which earlier releases ignore.

**Tests.** `test_adoption_repeats_a_replacement_whose_partition_was_corrected`, `ReplacementThatAddedNothingIsRepeatedOnlyByAnAdoptionOfAll` and `ReplacementThatTheLogHasKeptRemovesNoLaterPartition`.
