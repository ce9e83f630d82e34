# Stored rows are read by windows

## Problem

A relay maps its slices. Passes that go cluster by cluster read them in no order, and each page fault read up to 8 MiB. Once the rows exceeded
the page cache, `sample` took up to 14 times as long ([2101](../testing/2101-large-k-on-separate-machines.md)).

## Options

| Option | Outcome |
|---|---|
| `MADV_RANDOM` on the mappings | Not built: the passes in file order would then wait for each page |
| `MADV_RANDOM` only during the scattered passes | Written and dropped. Parts are fetched during refinement, and the two need opposite advice |
| Sums in strict file order | Not built: each row of d bytes would load 16·d bytes of its cluster's sums |
| **Windows of 1 GiB, in any order within one** | Searches with hints, the comparison with alternatives and the clusters' sums finish one window before the next. Sums take one pass for each 2²⁴ values of the centers, which bounds their memory at 256 MiB |
| **`MADV_WILLNEED` for single rows** | For what needs scattered rows at once: relocation estimates, the explained share's queries and the rows of a part. It also queues the reads |

The explained share's neighbors are sorted. A reservoir of one window is read as before, without a system call.

## Results

`row_windows_test.cc` models a page cache of one window in 20, and counts the passes. It found a pass that I had missed, the gain of a
split's neighbors: the anchors took 963 passes with it, and take under 40.

At k = 65,536 ([2141](../testing/2141-large-k-nights.md)), no region took longer for `sample` than the largest, with 982 s instead of 2,094 for the slowest, and `anchors` took 28 s instead of 266.
The small regions had more memory than in the earlier run, so that is no controlled comparison. The largest relay had 20 GB of rows in 19 GB of page cache,
and had read 4.9 GB from its disk after three rounds of refinement.

Sums and exact labels do not depend on the windows. An approximate search depends on which rows share a tile, so a region with several windows
can have other alternatives than before. The window's size is therefore part of the algorithm version.
