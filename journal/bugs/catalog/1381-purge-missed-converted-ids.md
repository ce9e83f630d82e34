# A purge missed an append whose IDs changed their form

**Found by.** an independent test of the attempt in [1203](1203-purge-matches-other-ids.md)

**Symptom.** A CSV file with IDs such as `000123` was appended, converted to Parquet, ingested as a named partition with `--replace`, and purged.
The append's rows and IDs stayed, and its job was not listed.

**Cause.** Equal features no longer matched if the text of the IDs differed.

**Fix.** The attempt is undone. The [match by bytes](1141-purge-of-a-file-read-with-other-options.md) stays, since it only adds matches.

**Test.** `test_purge_covers_an_append_whose_ids_were_converted`.
