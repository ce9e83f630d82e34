# A killed command took effect over a later one

**Found by** an independent test of the core. An ingest or drop that was killed at a replica was recorded by a later
collection, over an acknowledged ingest: 1,500 of 3,500 rows. A review found that it also brought purged rows back.

**Cause.** The catalog took every difference from the holder's last record for a new command.

**Fix.** The orders of [0600](0600-order-of-commands.md). The first version missed an ingest of unchanged contents,
which commits nothing; it now raises their order too. The retry of an interrupted ingest is refused if its rows were
purged since.

**Test.** `test_interrupted_ingest_that_is_recorded_late_undoes_no_replacement`,
`test_interrupted_drop_that_is_recorded_late_spares_a_partition_that_was_ingested_again` and
`test_interrupted_ingest_and_its_retry_bring_no_purged_rows_back`.
