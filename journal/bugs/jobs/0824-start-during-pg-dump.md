# A coordinator that started during `pg_dump` was not ready until the dump ended

**Found.** An independent test of the operator's tools. The coordinator did not listen for 25 s, and `/v1/ready` then
failed while the dump ran.

**Cause.** Each start and each lost connection refilled `space_reserve` after a `TRUNCATE`, which waits for the dump's
shared lock.

**Fix.** The reserve is filled only if it is empty. The proof that the disk has free space, which replacing its file
gave, now comes from a copy in a table that the same transaction drops. Dropping a job's table must still wait for a
dump; docs/job-store.md states what follows from that.

**Test.** `PostgresqlJobStoreTest.ReservingSpaceDoesNotWaitForABackup`.

**Cost.** None.
