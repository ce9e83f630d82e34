# A purge misses some replaced appends without IDs from job store version 2

**Found by** the review of [an earlier fix](0978-purge-after-a-conversion.md). If the purged partition and the append share
only some files, the append's jobs are not listed, and its rows stay while it is pinned.

**Cause.** That version stored no checksums of files without IDs, so only the digest of a whole partition can match.

**Open.** The digest covers an append that became one partition. The conversion of the job store cannot add the checksums,
which only the holders' manifests have. Having the holders report them was not tried.

**Test.** One case of `test_purge_covers_a_stored_append_without_ids` is marked as expected to fail.
