# Job store: one body of logic over two databases

## Problem

A done job must survive any crash, a former leader must change nothing, and about 100 blobs of 2 MB are stored while a
job runs without delaying status reads.

## Design

`Database` runs a function in a transaction and supplies four SQL fragments. Everything else is written once. A record is
one checksummed protobuf value with a few indexed columns, so a new field needs no schema change.

The fence is the **last** statement of each write. PostgreSQL's idle timeout does not cover a client that is paused in
the middle of sending a statement, so a fence taken first could stay locked behind a half-sent blob and block a takeover.
The fence locks `FOR KEY SHARE`, which a takeover's `FOR UPDATE` waits for and a lease renewal does not.

With SQLite a process lock replaces the lease's expiry: a restart need not wait 5 s, and an idle coordinator never writes.

## Measurements

100 blobs of 2 MiB, with a concurrent reader, on a shared 32-core host at a load average near 40; range of three runs.

| | Store, ms per blob | Load, ms per blob | Slowest concurrent job read, ms |
|---|---|---|---|
| `write` and `fdatasync` | 6.4 to 10.6 | | |
| SQLite, WAL, 16 KiB pages | 17.0 to 19.7 | 0.6 to 4.6 | 2.2 to 10.5 |
| PostgreSQL, local socket, `fsync` off | 22.5 to 36.5 | 29.5 to 49.8 | 5.9 to 20.3 |

SQLite writes each byte twice, which explains the factor of two. At 110 MB/s it is 15 times faster than three links of
20 Mbit/s deliver, so blobs stay in the database; separate files would need their own commit protocol and backup.
PostgreSQL's loads are slow, probably because libpqxx receives `bytea` as hexadecimal text.

Takeover on PostgreSQL, with two coordinator processes and a running job: 4.9 and 5.1 s after SIGKILL, 4.4 and 5.4 s after
SIGSTOP. Each job ended with the fault-free digest, as did one across a 7 s crash of the server. A client that first dials
the paused leader needs 10.1 s, which is its progress timeout.

## What failed

- The first version closed a connection after any error, which seemed the safest rollback. Failing each write and sync in
  turn showed the flaw: when the sync of a commit failed and the only connection was reopened, SQLite replayed the log and
  showed a commit that was not durable. The writer now rolls back and stays open.
- libpq expands a connection string that is passed as `dbname`; libpqxx turns that off and takes it as a database name.
