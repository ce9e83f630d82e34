# The retry of a rolled-back copy returned purged rows

**Found by** an independent test of recent fixes. A keyless copy was interrupted while another holder replaced its partition. After a purge of that
partition, repeating the copy added the purged rows again.

**Cause.** The [rollback](1061-copy-that-overlaps-an-ingest.md) of the copy erased the manifest entry that identified the retry.

**Fix.** The rolled-back version keeps the names and digests of the interrupted command's partitions, even if it is the holder's first. A keyless ingest of
them is refused if the catalog lists them as purged, or has a later purge of their name.

**Test.** `test_retry_of_a_rolled_back_copy_returns_no_purged_rows`.

**Cost.** One more field in manifest format 5.
