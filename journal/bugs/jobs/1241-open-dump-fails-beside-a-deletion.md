# Open: `pg_dump` fails if a job's table is dropped as it starts

**How it shows.** The dump exits with an error, and a repetition succeeds. Nothing is lost.

**Cause.** `pg_dump` lists the tables in its snapshot, and only then locks them. In between, it holds no lock that a `DROP TABLE` waits for.

**Why it is open.** These were rejected from the code.

| Option | Why not |
|---|---|
| Drop nothing while `pg_stat_activity` shows a dump | A dump can start between that query and the commit |
| Truncate the table instead | Each deleted job would leave a table for ever, and a dump needs a lock on each |
| One table for all jobs | Deleted rows stay in its files, so `delete` would not erase them |

**Test.** `test_dump_succeeds_if_a_job_is_deleted_as_it_starts` is expected to fail.
