# A purge erased a replaced append with equal features and other IDs

**Found by** an independent test of recent fixes. The purge of a partition erased a replaced append that a job pinned, although their files had
disjoint IDs.

**Cause.** A regression of the match of files across reader options: `list_content_keys` matched `feature_checksum` even if both files had IDs that
differed.

**Fix.** Two files with IDs match by a checksum of their features and IDs, whatever their weights. Features alone match only if one file has no IDs,
or predates that checksum. One file that was read with two ID columns matches [by its bytes](1141-purge-of-a-file-read-with-other-options.md).

**Test.** `test_purge_spares_an_append_with_equal_features_and_other_ids`, `test_purge_covers_an_append_of_a_rewritten_file`.

**Cost.** Manifest format 5 keeps the checksums of collected partitions by file, in up to 48 bytes each.
