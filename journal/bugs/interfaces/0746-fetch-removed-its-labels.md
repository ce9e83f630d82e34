# `fetch` of an assign job removed that job's labels

**Found by.** an independent test of the storage

**Symptom.** `export-labels` into a directory and `fetch` of the same assign job into it left no `labels.parquet`.

**Cause.** `fetch` compared its job only with the file's `source_job_id`.

**Fix.** Labels stay if either their `job_id` or their `source_job_id` is the fetched job.

**Test.** `tests/interfaces/test_output_directory.py`: `test_fetch_keeps_the_labels_of_its_own_job_only`.

**Cost.** None.
