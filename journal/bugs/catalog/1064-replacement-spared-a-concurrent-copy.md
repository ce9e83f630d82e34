# A replacement spared a partition that a replica copied meanwhile

**Found by** an independent check of recorded histories. `ingest --replace --purge` exited with 0 and reported a partition as dropped, but
it stayed in the catalog, and no job was listed.

**Cause.** The copy had started later and raised the partition's order. It must do so to prevail over an interrupted command, which it cannot
tell from a running one.

**Fix.** Before it commits, a command that removes contents reads the catalog again. If only their order has risen, it takes a new one; if
the partitions have changed too, it fails with `conflict`. A replacement or purge also fails if its contents would remain after the record.

**Tests.** `test_purge_covers_a_copy_that_was_recorded_during_it`. For the two errors:
`test_replacement_is_refused_if_a_copy_and_a_new_partition_were_recorded_during_it` and
`test_replacement_that_a_copy_overtakes_before_its_record_changes_nothing_and_can_be_repeated`.

**Cost.** One more request in a command that removes contents.
