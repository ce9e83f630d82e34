# Open: a lost replacement without an adopted object removes nothing

**Found by** an independent test of [3000](3000-adoption-deleted-the-last-copy.md). The log lost a `--replace` and the correction of its only partition. After `site-accept --adopt all`, jobs also read the replaced rows.
The same followed a replacement that had only removed partitions.

**Cause.** Only the commit of one of the replacement's objects carried its removals. Without one, nothing showed whether the log had lost the replacement, or had it and the disk had lost later partitions.

**An attempt, undone.** Commit `66746fb4` stored the replacement's version in the view, and repeated its removals if the log's version was lower.
An independent test then lost data: a replica's repeated removals deleted a partition that the site had ingested again after the replacement. Rows that stay are the lesser harm.

**Test.** `test_adoption_repeats_a_replacement_whose_partition_was_corrected` is expected to fail.
