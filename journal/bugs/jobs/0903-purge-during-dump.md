# A purge exited with 5 while `pg_dump` ran

**Found by** an independent test of the operator's tools.

**Cause.** A purge drops the tables of the jobs that ended without a result, since they hold cached rows, and a dump
locks every table until it ends.

**Fix.** A job whose table cannot be dropped is listed in `affected_job_ids`. Erasure was already complete only when the
listed jobs are deleted, and a deletion is retried in the background. Deleting the table's rows instead would leave
their bytes in its files.

**Test.** `test_purge_succeeds_during_a_dump` in `tests/interfaces/test_backup_limits.py`.

**Cost.** Each request of such a purge still waits 3 s for the lock.

**Still open.** `pg_dump` lists the tables before it locks them, and exits with an error if one is dropped in between. It
holds no lock on any of them then for which a deletion could wait. Two alternatives to the drop were run against a suspended dump:
`TRUNCATE`, and dropping and creating the table in one transaction. With both the dump succeeded, but had the job's row without its
chunks, and a damaged backup is worse than a failed one. Waiting for sessions named `pg_dump` would only shorten the race. The same file
has the expected failure.
