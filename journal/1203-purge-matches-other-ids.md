# Open: a purge erases a replaced append with equal features and other IDs

**Found by** an independent test of recent fixes. The purge of a partition erased a replaced append that a job pinned, although their files had
disjoint IDs.

**Cause.** A regression of the match of files across reader options: `list_content_keys` matches `feature_checksum` even if both files have IDs that
differ. That match stays, since without it a purge leaves rows that it must erase.

**Untried fix**, for lack of time to test it. Match by features only if one of the files has no IDs. `collected_file_checksums` is a flat set, so the
manifest would have to store the checksums by file.

**Test.** `test_purge_spares_an_append_with_equal_features_and_other_ids`, expected to fail.
