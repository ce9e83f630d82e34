# Open: an ingest that fails with `conflict` can be partly applied

**Found by** an independent test of recent fixes. Between a replacement's manifest and its record, another holder ingested a partition that it
drops. The replacement failed, although its other changes were recorded. Its repetition with the same key changed nothing.

**Cause.** Conflicts refuse a whole command only at its reservation. A record is merged by name.

**Rejected fixes.** Discarding the whole record would keep partitions in the catalog that their only holder has dropped, and lose those rows.
[1143](1143-overlapping-replacements-lost-a-partition.md) therefore spares only what another holder has. Exiting with 0 was the bug of
[1064](1064-replacement-spared-a-concurrent-copy.md). A version that reverts the holder's manifest is untried.

**Test.** `test_replacement_that_is_overtaken_before_its_record_succeeds_or_changes_nothing`, expected to fail.
