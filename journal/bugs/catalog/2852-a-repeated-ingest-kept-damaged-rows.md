# A repeated ingest kept damaged rows

**Found by** an independent test of the operator's tools. Repeating the ingest of an unchanged `KEY=VALUE` directory exited with 0, and jobs still failed.

**Cause.** A skipped partition's stored rows were read only with `--replace`.

**Fix.** An ingest that would skip every partition verifies their stored rows, and ingests damaged ones again.

**Rejected.** Verifying in every ingest would make each night read the whole window. Recording a job's finding in the catalog would need a scan that clears it after a restore, which runs only with a copy count.

**Cost.** Such a repetition reads the site's copied rows of those partitions once. For 512 MB in the page cache, one run took 0.56 s instead of 0.10 s. Registered files without weights or skipped rows are not read.

**Test.** `test_repeated_ingest_of_unchanged_directories_repairs_their_rows`.
