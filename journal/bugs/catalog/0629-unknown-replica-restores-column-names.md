# A replica brought back corrected column names after an upgrade or a restore

**Found by** an independent test of the catalog. Jobs reported a swapped header again, so `predict` swapped the columns.

**Cause.** [0851](0851-corrected-column-names.md) ignores the names that a holder has reported before. The catalog has
none of a holder from before the upgrade, or of one that the backup lacks.

**Fix.** The manifest stores the order of its last change of names. Names of a lower order than the site's are outdated.

**Test.** `test_acceptance_of_an_unknown_replica_does_not_restore_the_earlier_column_names`.

**Cost.** One field in manifest format 3 and in the catalog. After a correction, a new replica's first ingest renames no column.
