# Blobs in the job store

A night stores about 400 MB in 70 blobs within a few seconds, and reads as much from the previous job. Blobs also caused
three faults: a 52 MB value could not be read at 20 Mbit/s before the 30 s transaction timeout, a value had a size limit,
and deleted results stayed in the files.

`job_store_benchmark` uses four threads each way, on a loaded host whose disk writes and syncs 400 MB in 0.3 s. Ranges are
over four nights.

| Back end | Variant | Write, s | Read, s | Slowest small write, ms |
|---|---|---|---|---|
| SQLite | One row per blob, checkpoints in the writer | 1.47 to 1.67 | 0.09 to 0.23 | 157 |
| | 1 MiB chunks, 64 KiB pages, small writers first | 0.87 to 0.98 | 0.06 to 0.10 | 72 |
| | **Also checkpoints in the background** | 0.89 to 1.05 | 0.09 to 0.13 | 26 |
| | The same with 16 KiB pages, as a converted store keeps | 1.12 to 1.23 | 0.07 to 0.09 | 19 |
| PostgreSQL | One row per blob, libpqxx, hexadecimal results | 2.22 to 3.17 | 1.88 to 2.03 | 201 |
| | **Chunks without compression, libpq's pipeline, binary results** | 1.83 to 2.21 | 0.30 to 0.52 | 151 |

PostgreSQL waits for its WAL and for extending the TOAST table a page at a time. Binary `COPY` of 8,000-byte rows took 1.2 s
from `psql`. It cannot run in a pipeline and would be a second write path, so it was not built.

Files beside the SQLite database would be faster still, but `sqlite3 .backup` would then silently omit every result.

A blob is one transaction. Chunks in transactions of their own, without a sync, were rejected on paper: after a failed
`fsync` they could leave a hole in the log before later acknowledged commits.

## Erasure

- SQLite runs with `secure_delete` and `auto_vacuum`, and truncates its log. Deleting 400 MB takes 1.0 s instead of 0.1 s, in
  transactions of 2 MiB, which fit the 16 MiB that a reserve file holds for a full disk.
- PostgreSQL's `VACUUM` does not overwrite a page's free space. Each job therefore has its own table; dropping it takes
  0.14 s instead of 1.2 to 1.9 s, and needs no free space. The price is a lock per job in `pg_dump`.
- With a lock timeout of 1 s, the drop failed behind autovacuum, which gives way only after 1 s. It now waits 3 s, and
  inserts do not trigger a vacuum.
