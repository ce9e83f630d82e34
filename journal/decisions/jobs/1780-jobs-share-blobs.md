# Jobs share blobs

An inheriting night has 96% of its predecessor's coreset parts. Copying them stores 200 MB a night: 0.3 s on SQLite and 1.2 s on
PostgreSQL, of a night of 3.5 s. Deleting a job must still change no other, and erase the bytes that no job lists.

A row of `blobs` now names the **holder** under whose ID the chunks are stored. A link is one more row. There is no reference count: an
index on holder and key finds the other links.

PostgreSQL erases only by dropping a table, so each job has one, and a purged job's table may hold values that others list.

| Option | Outcome |
|---|---|
| A table per value | Not built: 600 tables a night exhaust the lock table in `pg_dump` |
| Keep the table until its last value is unlisted | Not built: the purged job's other bytes would stay for a month |
| Move the values to the next job | Not built: they would move again every night |
| **Move them to the newest job that lists them** | A value moves once if jobs are deleted oldest first, and are kept for longer than the window |

SQLite overwrites deleted pages, so it moves nothing. One mutex orders links, moves and deletions, since only the leader writes.

`job_store_benchmark` runs 101 nights of 616 parts and 200 MB, and keeps 30 jobs. The host's load average was 80 to 150 on 32 cores.

| Seconds | Link 594 | Store 22 in one transaction | Read all, 4 threads | Purge the first job | Purge a later one |
|---|---|---|---|---|---|
| SQLite | 0.009 to 0.013 | 0.010 to 0.017 | 0.016 to 0.024 | 0.44 | 0.04 to 0.06 |
| PostgreSQL | 0.011 to 0.021 | 0.035 to 0.15 | 0.14 to 0.36 | 1.7 | 0.07 to 0.14 |

The first SQLite run linked in 0.03 to 0.15 s, with all 2,400 parameters in one statement, which SQLite compiles in quadratic time.
Statements now have at most 256.
