# An ingest against an older job store deleted pinned rows

**Found by** an independent test of the operator's tools. Once the right store was back, reruns were refused and labels
were gone.

**Cause.** Collection took every job that the store lacked for a deleted one.

**Fix.** While a restore is unconfirmed, no job counts as deleted.

**Test.** `test_ingest_against_an_older_job_store_keeps_the_rows_of_the_jobs_that_it_lacks`.
