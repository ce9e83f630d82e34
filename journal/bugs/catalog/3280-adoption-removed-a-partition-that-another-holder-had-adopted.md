# Adoption removed a partition that another holder had adopted

**Found by** an independent test. A replica committed a `--replace` that removed a day, the site ingested that day again, and the log lost both.
`site-accept --adopt all` at the site and then at the replica exited with 0, and both disks deleted the day. The opposite order was correct.

**Cause.** The site's adoption bound its object to the old partition. The replica had once held that partition, so its adoption took it to precede the lost replacement.

**Fix.** `check_adoption` refuses, by name, to remove a partition to which another holder's command has bound an object since this holder's last binding. `--if-version` removes it, and `--discard` keeps it.
Transfers do not count. The rule only refuses, so it cannot remove or keep other rows than before.

**Cost.** The log does not record which commands were adoptions, or where it lost commits. So the adoption of a replacement or correction also needs `--if-version` if a manual replica ingested the old rows after this holder, but before the loss.

**Rejected.** Keeping such partitions: in that same case, jobs would silently read replaced rows.
A mark on adopted bindings would tell the two cases apart, but changes the log's format.

**Tests.** `test_adopted_replacement_of_a_replica_keeps_a_partition_that_the_site_ingested_again`, and in `acceptance_test.cc`,
`PartitionThatAnotherHolderHasAdoptedIsRemovedOnlyWithAVersion` and `CopyOfAnotherHolderRequiresAVersionOnlyIfItFollowsTheOwnCopy`.
