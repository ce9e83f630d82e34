# Every job failed on a file that was registered through a link or by a relative path

**Found by.** an independent test of the clients

**Symptom.** The ingest succeeded. Jobs failed once a link `latest` had moved to another `dt=` directory, or at once after `--feature-columns '*' rows.parquet` inside `dt=1/`.

**Cause.** One stored path had to give the bytes, the extension and the directory columns, so a link with other directories was stored unresolved. Jobs also repeated an ingest's check of directory columns on the absolute path.

**Fix.** The resolved path is always the one that is opened. `SourceFile.link_path` keeps the other for naming and for selecting the reader. Jobs do not repeat that check.

**Test.** `test_literal_names.py`.

**Cost.** One optional field. Files that are already registered under a link's path still need that link.
