# The code against its libraries' contracts, a second time

Each mismatch was reproduced before its fix, except SQLite's size limit and PostgreSQL's corruption codes.

| Dependency | Mismatch | Change |
|---|---|---|
| Arrow Parquet | No checksum covers a page header, and a column chunk with too few rows ends without an error. Of the 9,120 single-bit flips of a small file, 85 gave a wrong row count, such as 25 of 50 | Compare the count with the footer's |
| PostgreSQL | A `bytea` of 540 MB is stored but cannot be read, because the reply is hexadecimal. The job would be done with an unreadable result. 536 MB was read back | Refuse a larger blob |
| SQLite | A row above 10^9 bytes is an error that counted as an outage, so the job would wait forever | The same |
| libpqxx | It decodes only `bytea_output=hex`; with `escape`, every read failed | Set it for the session |
| PostgreSQL | `data_corrupted` counted as an outage | `data_loss` |
| `fsync` | A registered file was synced, but not its directory entry. The test fixture synced it and so hid this | Sync the directory |
| `mmap` | SIGBUS after a truncation or a read error | See below |
| `read` | Only flat files were checked for a change during the ingest. A CSV file that was still being written gave a prefix, whose last number could be cut short | Compare size and modification time at the end |

Reading found no mismatch in the use of Beast or OpenSSL. The ancestors of a registered file's directory are not synced.

## SIGBUS

| Option | Objection |
|---|---|
| Read sketches with `pread` | A copy of all sketches in every seeding round |
| A file lease, which delays a truncation | A descriptor per segment, and no help against read errors |
| `siglongjmp` or an exception from the handler | Leaves a parallel loop without running destructors, or needs `-fnon-call-exceptions` in the kernels |
| **The handler maps zeros over the region and sets a flag** | The kernels must be memory-safe on any bytes, which an overwrite in place already required |

The check that follows every request sees the flag and discards the reply. The new session test ended with SIGBUS in 3
of 3 runs without the handler. Scratch mappings are not guarded: they have no checksum and no name to truncate, and a
restart is the right response to a read error.
