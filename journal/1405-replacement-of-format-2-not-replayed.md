# Open: a restore returns rows that a replacement of release 6a70870 had removed

**Found by** an independent test of recent fixes. The backup preceded an `ingest --replace --purge` at a holder that lacked one partition.
After the upgrade and a restore, that partition was back from a holder that had not followed the replacement.

**Cause.** Manifest format 2 stores no removals, and a record [derives them](0620-drop-of-format-2-replayed-too-late.md) only for its holder's own partitions.

**Why it stays.** Deriving a removal of all names was rejected from the code, without a trial. Job store version 2 has no orders, so the removal of an
interrupted replacement would also drop what other holders had ingested after it. The manifest does not store that the command purged other holders' names either.

**Test.** `ManifestTest.ReplacementInFormat2HasARemoval` is expected to fail. It shows only the cause.
