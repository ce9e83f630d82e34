# Rows that a purge spared were refused as purged

**Found by** an independent test of recent fixes. It needs a rolled-back copy, a `--replace --purge` that keeps the rows, and their drop.
The check of rolled-back copies caused this, and stays, since purged rows returned without it.

**Cause.** `list_purged_attempts` ignored that the purge spared those contents.

**Fix.** If the holder has since completed an ingest of those contents, only the catalog's list of purged contents decides.

**Cost.** None.

**Open.** The refusal stays if only other holders have ingested the rows. The catalog then lists them as superseded and not purged, but by the code it
does so too for an outdated, interrupted ingest that the purge did cover. Relying on that could return purged rows.

**Test.** `test_rows_that_a_purge_spared_can_be_ingested_after_a_rolled_back_copy`. Its case with one holder is expected to fail.
