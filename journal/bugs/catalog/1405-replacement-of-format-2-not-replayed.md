# Open: a restore returns rows that a replacement of release 6a70870 had removed

**Found by** an independent test of recent fixes. The backup preceded an `ingest --replace --purge` at a holder that lacked one partition.
After the upgrade and a restore, that partition was back from a holder that had not followed the replacement.

**Cause.** Manifest format 2 stores no removals, and a record [derives them](0620-drop-of-format-2-replayed-too-late.md) only for its holder's own partitions.

**Why it stays.** A trial derived a removal of all names for each replacement in format 2. It was run on two histories of the release's programs. In both, the replica alone had
partition 2 and was stopped, and the other holder ran `ingest --replace --purge` after the backup and then ingested another partition.

| The replacement | Partition 2 under 6a70870 | After the upgrade and restore | With the trial |
|---|---|---|---|
| Completed | Purged | Back | Erased |
| Failed before its record | Current | Current | **Erased** |

That release sends a replacement only in the command's own record, and stores no acknowledgment. Neither the disks nor the backup tell the two histories apart, so any rule that
fixes the first erases the only copy of current rows in the second.

**Test.** `ManifestTest.ReplacementInFormat2HasARemoval` is expected to fail. It shows only the cause.
