# More of an ordinary night runs before its parts arrive

**Problem.** After [1925](1925-challenger-prefetch.md), two thirds of the coordinator's CPU time still followed the last part. One profile of `nightly` with k = 5,000, 14 million rows, AVX2 and
8 threads had these CPU seconds:

| Before the parts | | After them | |
|---|---|---|---|
| Decoding | 10.0 | Short search, block search | 11.9, 8.8 |
| Labels under the baseline's centers | 9.7 | Warm start, of which about 5 for its first search | 8.9 |
| | | Calibration, matching, outlier search, covariances | 3.2, 2.5, 2.1, 1.9 |

## Changes

- **A job stores the labels under the baseline's centers,** and the next one only computes their costs. They are exact, so they are only a cache.
- **The prefetch runs the warm start's first search.** That search is approximate, and a row's result depends on the rows searched with it. So these are always the sample's rows of one age.
- **Segments are matched to the refined warm solution while the challenger runs.** The result is dropped if a cold solution wins or the coreset grows.
- **Only the warm start's batches are eager, and no other range starts while they are open.** Before, all batches shared the link and ended together.

## Measurements

`nightly` on a quiet 32-core AVX2 host, with 20 Mbit/s and 150 ms. One night each, of one chain.

| | Warm start ends, s | Job, s | Coordinator's CPU s |
|---|---|---|---|
| Before | 3.16 | 4.46 | 61 |
| The first three changes | 2.92 | 4.10 | 52 |
| With only the first batch eager, but the others' ranges not delayed (two nights) | 3.02, 3.04 | 4.24, 4.27 | 52 |
| With no eager batch (two nights) | 2.96, 3.11 | 4.16, 4.25 | 51, 50 |

By the steps' times, the search gained 0.24 s and the matching 0.17 s. The labels account for the CPU time. Anonymous memory stayed at 1.25 GiB. The night that decodes all rows for calibration took 6.0 s, under `perf`.

The last change was measured only on a loaded host, with k = 1,500 and 6 Mbit/s, on alternate nights. The warm start's batch arrived after 1.07, 1.16 and 1.25 s instead of 1.21, 1.38 and 1.47, and the last
batch 0.16 to 0.19 s later. Its effect on a job's time is not measured.

## Not kept

| Option | Result |
|---|---|
| The anchors' centers as hints | 9.7 to 4.3 µs a row for the warm start, but 9.4 to 7.6 for exact labels. It needs separated clusters, which the prefetch does not |
| Decoding the prefetch on all threads | It ends 0.7 s earlier, but delays the sites on the same host: 4.60 s |
| TBB workers that sleep at once (a preview feature) | 44 CPU s instead of 51, in the same time |

## What remains

The short search is now the critical path: 1.1 s on 32 cores, for 9 CPU s. Its seeding could use the stored rows and so run in the prefetch, but would then see a change one night later.
`pin` takes 0.4 s, and `sample` 1.1 s, of which 0.3 s are the sites' measurements, before any row is listed.
