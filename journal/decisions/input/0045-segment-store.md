# Segment store layout

**Problem.** Ingest and the site daemon are separate processes on one directory. A job pins 800 sites at once, an ingest
may take minutes, and a retry after a crash at any instruction must add nothing twice.

## Decisions

- **Extents and segments are separate lists.** An extent says where an input's rows are (copy, registered file,
  generator); a segment is 2^20 consecutive rows of the ingest. One segment per input file would be simpler, but the
  result of a job would then depend on how the rows were divided into files. The cost: Parquet and CSV are converted
  first and read again for sketching. The same scan then serves ingest, sketch rebuild and verification.
- **Row checksums are in the sketch cache, not beside the rows.** The manifest's segment digest covers them, so they can
  be rebuilt, need no fsync, and work for registered files. A sampled row costs one read.
- **A pin is the name of an empty file.** One create and one directory fsync, no torn state, and no data block on a full
  disk. Writing, syncing and renaming a file would take two fsyncs.
- **Manifests are never removed.** They hold the idempotency keys and prove ancestry, at about 200 bytes an ingest. So
  readers need no lock, and only pin and collection exclude each other.
- **Rows are read with `pread`, never mapped,** so a truncated registered file is an error and not SIGBUS.
- **A changed inode or change time triggers a full comparison** instead of a failure, since a restore from backup
  changes both.
- **A duplicate is verified before it is acknowledged.** Users delete inputs after a successful ingest, so "already
  stored" must not be said of a damaged copy, or of a registered file when a copy was requested.

## Speed

8.5M x 256 float32 rows (8.7 GB, more than 2^31 values) from the page cache, on a 32-thread AMD EPYC virtual machine
whose load average was 30 to 70 from other work. Wall times are therefore pessimistic and ranges are wide.

| Change | Before | After |
|---|---|---|
| Reuse a worker's sketch buffer between segments (page zeroing was 25% of the profile); one thread, registered, CPU time | 5.8, 6.7, 7.7 s | 3.7, 5.2, 5.3 s |
| A mutex around writes to one file (79% of the profile spun on the inode lock); copy, CPU time per GB | 8.6, 10.4 s (32 threads) | 0.9 to 1.1 s (8 threads, 2 GB) |
| Queue uncached reads with `posix_fadvise` before waiting; 30,000 scattered rows, cold, one thread, one run | 2.83 s | 0.51 s (0.05 s cached) |
| `sync_file_range` after each chunk; 2 GB copy, wall time | 2.24 to 2.56 s | 2.15 to 2.37 s, with 16 to 45% more CPU: removed |

One thread ingests 1.6 to 2.4 GB/s; projection is the largest share. The fastest parallel run took 0.84 s, and runs
under heavier load 2.0 to 2.7 s. Peak memory is 230 MB on one thread and 1.8 GB with eight segments in progress. A pin
takes 1.0 ms.

## Fault tests

A 13-step workload has 132 mutations. Each is failed in turn as an error, a process kill, a power loss, and six power
losses that keep random subsets of the unsynced changes. To check the test, each of the store's 13 sync calls was
removed in turn. It caught 11. The other two matter only after two faults (an ingest killed before its last directory
sync, then power loss during a collection or after `site-accept`), and now have tests of their own.

The first test run found a null dereference: an error message's argument was evaluated although its check passed.
