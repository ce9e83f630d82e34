# The coordinator's memory

## Problem

The coordinator held float32 samples, three float32 copies of each region's anchors, a cache of quantized parts, and one copy per region
of every log entry. k = 65,536 at d = 1,024 would have needed 123 GB.

## Decisions

| Change | Why |
|---|---|
| A sample's row is 8-bit codes against the origin if they add under 1/16 of its quantization noise, else against its anchor if they add less than that noise, else float32 | The solver reads a row about 200 times in random order. Codes without an anchor are one contiguous read |
| A job decodes each sampled part once, and all samples share its codes | The warm start, the challenger and the segment matching read overlapping ranges. This replaces the cache of quantized parts, so calibration decodes such a part again |
| Anchors stay the integers of their difference message, and the codec rotates one when a row needs it | Stored rows depend on every bit of their anchors, so no lossy form would do. A row costs one more rotation |
| The codes are in slabs of 32 MiB | Small parts in the heap get no huge pages, and cannot overflow to a file near the memory limit |
| Equal log entries are held once | Centers and seeds are the same for all regions |

Below the memory limit, samples stay in anonymous memory. At k = 65,536 they take about 8 GB, which a 32 GiB machine has, while its disk holds a 17 GB coreset.

## Measurements

Peak anonymous memory in MiB, on 8 threads (4 for the first 1/16 figures). Single runs.

| Workload | Before: first, ordinary night | After |
|---|---|---|
| `large-k-host` at 1/16, without shared log entries or the merging of regions' means one by one | 1,770, 2,199 | 832, 1,157 |
| `large-k-host` at 1/8, without shared log entries | | 1,081, 950 to 1,103 |
| `nightly` with 14M rows on 8 sites, whose coreset has 2.3M rows | 1,345, 1,556 with 100M rows and 32 threads | 607, 841 to 845 |

With k = d = 1,024 and a coreset of 1.3 GB in float32, the coordinator took 462 MiB for the job, 275 for `fetch`, 381 for `recluster` and 161 for
`profile`. The commands took under 100 MiB.

## Not kept

Samples in steps of 1/64 of the coreset instead of 1/16. Small parts have only three ranges and are held whole, so this saves little memory.
Two warm-start tests failed with it, and it was blamed wrongly: they depend on the order of the fitted rows, which had changed too.
