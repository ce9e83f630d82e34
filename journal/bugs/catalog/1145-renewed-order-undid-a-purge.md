# A renewed order undid a later purge

**Found by** an independent test of [1064](1064-replacement-spared-a-concurrent-copy.md). During a slow `--replace`, another holder copied an old day,
ingested the new one and purged it. The replacement then added the purged day.

**Cause.** A command renewed its order if the current partitions were unchanged, as they are after an ingest and its purge.

**Fix.** It fails with `conflict` also if contents were superseded or a name was dropped meanwhile.

**Test.** `test_replacement_that_a_copy_overtook_undoes_no_later_purge`.
