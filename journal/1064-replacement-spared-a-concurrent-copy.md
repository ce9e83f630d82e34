# A replacement spared a partition that a replica copied meanwhile

**Found by** an independent check of recorded histories. `ingest --replace --purge` exited with 0 and reported a partition as dropped, but
it stayed in the catalog, and no job was listed.

**Cause.** The copy had started later and raised the partition's order. It must do so to prevail over an interrupted command, which it cannot
tell from a running one.

**Fix.** Before it commits, a command that removes contents reads the catalog again. If only their order has risen, it takes a new one; if
the partitions have changed too, it fails with `conflict`. A replacement or purge also fails if its contents remain after the record.

**Test.** `test_purge_covers_a_copy_that_was_recorded_during_it`.

**Cost.** Up to two more requests in a command that removes contents.
