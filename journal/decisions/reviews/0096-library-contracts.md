# Stored fixtures, and the code against its libraries' contracts

The fixture is read through the real programs, not the decoders, so it also covers the directory layout and the schema.
Its lossy coreset is calibrated and uses tiers 1 to 6; the exact tier is covered by the small jobs. Rows are read back
with k equal to the row count, which no algorithm version can answer differently. The first attempt held absolute input
paths in its manifests, and 500 KB of checkpoints of jobs that were not yet released.

| Dependency | Mismatch | Change |
|---|---|---|
| Arrow CSV | A quote that is still open at the end of the file is accepted. In a last, non-numeric column it hid all later rows without an error: 199,991 of 200,000 rows were ingested | Append a sequence of empty lines, and refuse the file if a field includes it |
| Arrow CSV | A line above the block size was reported as a damaged file | Name the limit |
| PostgreSQL | `synchronous_commit=local` does not wait for replicas, and a reload can lower a level that the session did not set | Raise `local`, and always set the level |
| `rename` | `fetch` synced its directory once, so a power loss could keep a report beside another job's arrays. The entry of a new output directory was not synced | Sync between the steps, and sync the parents |
| `rename` | `solve` and `export-labels` renamed unsynced contents over the old file | Sync first |

Reading found no mismatch in the use of SQLite (WAL, locks, backup), Beast (header and body limits, time limits) or
OpenSSL (peer verification). Concatenated, truncated and corrupt gzip files were tried and are handled.

Two stray quotes form a valid multi-line field and cannot be detected. A rerun is refused at once only if the recorded
version proves that `site-accept` discarded its version; after an older disk of the same store it waits for its timeout.
