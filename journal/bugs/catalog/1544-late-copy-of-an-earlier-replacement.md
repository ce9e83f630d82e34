# The late copy of a `--replace` from before the upgrade dropped later partitions

**Found by** a developer's test of [1441](1441-keys-of-unnamed-ingests-after-an-upgrade.md), with the programs of release 6a70870. One holder ran a keyed `--replace` and added a partition.
After the upgrade, the same command at another holder dropped that partition.

**Cause.** A holder recognizes a repeated replacement by its digest in the catalog, and job store version 2 stored none.

**Fix.** A replacement is also refused if its key was used for the same input, and it would only drop partitions. That needs the key, which its holder
[reports at its start](1221-keys-from-before-the-upgrade.md). The check is off during an unconfirmed restore, when the key may be that of a later copy. Without a key, such a copy still counts as a new replacement, as under 6a70870.

**Cost.** If one holder used a key without `--replace`, another cannot drop partitions with it. The first holder never could.

**Test.** `test_late_copy_of_a_keyed_replacement_from_before_the_upgrade_drops_no_later_partition`.
