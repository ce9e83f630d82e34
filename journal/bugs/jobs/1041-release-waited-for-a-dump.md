# A cancelled job was not released while `pg_dump` ran

**Found by** a lead from reading the release stage. The job's pins stayed on the nodes until the dump ended.

**Cause.** The release began by dropping the job's table, and ended when that failed.

**Fix.** It calls the nodes nevertheless, and is repeated until the table is gone. A deleted job holds no memory, and keeps the
documented order: first its result, then its pins and labels.

**Test.** `test_cancelled_job_is_released_during_a_dump`.

**Cost.** The release messages are repeated during the dump, at intervals that grow to a minute.
