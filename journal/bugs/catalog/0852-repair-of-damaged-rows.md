# The documented remedies did not always repair a damaged row

**Found by** an independent test of the operator's tools.

**Symptom.** `ingest --replace` on `KEY=VALUE` directories said "nothing changed", and jobs kept failing. After a repair with
`--partition`, a rerun still failed if a partition had been added since its job.

**Cause.** A directory with unchanged files was skipped after a check of the row file's size. A repair adds an entry to the
manifest, and a job took it only if a whole later version had the job's digest.

**Fix.** With `--replace`, a skipped partition's files in the store are verified, and a damaged one is ingested again. A snapshot
reads each partition from the newest entry with its name and digest, unless that entry's registered files have changed
([0881](0881-rerun-preferred-a-missing-file.md)).

**Tests.** `test_ingest_repairs_a_damaged_row_for_new_jobs_and_reruns`, both cases.

**Cost.** `--replace` on directories reads the unchanged partitions once, unless they are registered and have no weights or
skipped rows.
