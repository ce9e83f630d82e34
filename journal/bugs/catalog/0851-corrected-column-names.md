# An ingest that corrected column names was acknowledged and ignored

**Found by** an independent test of the clients.

**Symptom.** A CSV file's swapped header was corrected, and the file was ingested again with `--partition`. The output was
"nothing changed". Jobs kept the old names, so `predict` on that file cost 519,130 against 1,965 for `assign`.

**Cause.** No digest covers the names, and a new schema did not count as a change of the manifest.

**Fix.** A changed schema is a version. A repeated `--key` with other names is refused. A replica still has the old names and
would report them with its next drop, so the catalog remembers each holder's names, and ignores them while they are unchanged and
differ from the site's.

**Tests.** `test_corrected_column_names_are_stored`, `test_replica_does_not_restore_the_earlier_column_names`.

**Cost.** One field per holder in the catalog. A replica adds no rows until it has ingested the corrected files.
