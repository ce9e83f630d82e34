# One manifest, partitions named by their contents

## Problem

A version was a chain of appends since the last replacement. A sliding window had to be ingested again every night, and
each job pinned another copy. Two paths were also slow: after a `chmod`, each of 1,000 registered files caused a scan of
the whole segment that held them all, and every read of sampled rows checked the files of every version.

## Options

| Choice | Options | Decision |
|---|---|---|
| Where a partition's layout is stored | A file per partition; a delta per version; one manifest with the whole history | One manifest. A job reads one file, and a commit of 28 generated partitions takes 3 syncs, where a file each would take 31 or more. The cost is a rewrite of the history at each commit. Only this option was built. |
| Marking a collected partition | Rewriting the manifest; an empty marker file | A marker, because a full disk must still be able to collect. The next manifest absorbs it. |
| Migration | Rewriting the store; converting in memory | In memory. Row and ID files keep format 1, and a partition's digest uses the old runs of 2²⁰ rows, so old and new ingests of the same rows have the same digest. |
| The index | Durable; a cache | A cache with a checksum per page. It needs no sync, and its format can change freely. |
| Names of unnamed partitions | Their digest; a counter | A counter that restarts at `--replace`. A row's identity includes the name, so a digest would need a second pass and would change every identity when one row changes. |
| Checksums | Per row; per 4 KiB | Per row from 64 dimensions, else per 256 bytes. A deep read of a tenth of the rows would touch a third of all 4 KiB blocks at d = 256. |

## Results

Site CPU for k = 50 on 300,000 x 16 rows, three jobs each: 0.23 to 0.31 s as one partition, and 0.56 to 0.60 s as 3,000.
After a `chmod`, 1,000 files are read once per job. With 28 nights of a 28-day window all pinned, the store has 55 days:
2.04 windows with the index.

## Failures

- A repeated `--replace` was not recognized, because the checksum of a local `int` array differed between calls. With GCC,
  the inlined xxHash reads through a `uint64_t` pointer, which violates strict aliasing. It now reads through `memcpy`.
- A purge first took effect when its manifest was committed. The fault test showed that a command killed before its record
  then refused every job on the recorded version. It now takes effect when it is collected, after the record.
- A key that was repeated after its rows had been replaced reported success. Adding the rows instead would let a late retry
  undo a replacement, so it is refused.
