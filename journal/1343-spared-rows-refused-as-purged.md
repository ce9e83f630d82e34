# Open: rows that a purge spared are refused as purged

**Found by** an independent test of recent fixes. It needs a rolled-back copy, a `--replace --purge` that keeps the rows, and their drop.
The check of rolled-back copies caused this, and stays, since purged rows returned without it.

**Cause.** `list_purged_attempts` ignores that the purge spared those contents.

**Untried.** Ignoring an attempt whose contents a later version has.

**Test.** `test_rows_that_a_purge_spared_can_be_ingested_after_a_rolled_back_copy` is expected to fail, and has a passing control.
