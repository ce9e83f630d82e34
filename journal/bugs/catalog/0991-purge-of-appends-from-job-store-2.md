# A purge missed some replaced appends without IDs from job store version 2

**Found by** the review of [an earlier fix](0978-purge-after-a-conversion.md). If the purged partition and the append shared
only some files, the append's jobs were not listed, and its rows stayed while it was pinned.

**Cause.** That version stored no checksums of files without IDs, so only the digest of a whole partition could match.

**Fix.** The record of a purge has the file checksums of the purged partitions and of the holder's earlier appends. A manifest keeps them
when it collects a partition.

**Test.** `test_purge_covers_a_stored_append_without_ids`.

**Cost.** The manifest format is 4, and grows by eight bytes for each collected file.

**Open.** The purging holder lacks the checksums if it collected one of the two partitions before the upgrade, or never had it. In the first case
they are stored nowhere, and covering every such append would erase unrelated rows that jobs retain. In the second, the same purge at a holder that had both finds them.
`test_purge_covers_a_stored_append_that_only_another_holder_had` shows both results, and the first is expected to fail.

No fix makes that first result complete. The checksums exist only on the other holder's disk, and a purge must succeed while that holder is down.
The catalog has only the files' names and row counts, which also match other days of equal size that passed through one staging file, and
streams all have the name `-`. A holder could report the checksums when it follows the purge. That was not built: it would erase the rows, but
only after the command has printed its list of jobs.
