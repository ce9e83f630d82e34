# An ingest that failed with `conflict` was partly applied

**Found by** an independent test of recent fixes. Between a replacement's manifest and its record, another holder ingested a partition that it
drops. The replacement failed, although its other changes were recorded. Its repetition with the same key changed nothing.

**Cause.** Conflicts refused a whole command only at its reservation. A record was merged by name, and the holder checked the result afterwards.

**Fix.** The catalog repeats the reservation's check in the record's transaction. If it refuses, the holder rewrites that version of its manifest
without changes, or removes it if it is the first. No row is lost, because only a recorded removal is collected.

**Rejected fixes.** Discarding the record without that rollback would keep partitions that their only holder has dropped. Exiting with 0 was the bug of
[1064](1064-replacement-spared-a-concurrent-copy.md).

**Tests.** The `test_*_before_its_record_*` tests of `test_overlapping_copies.py`. Random pairs of concurrent commands gave 6 results without a serial
order in 120 datasets before, and none in 240 after.

**Cost.** A record also has the command's order and the partitions that it removes. An ingest makes up to two requests fewer.
