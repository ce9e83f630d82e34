# The full size after the coordinator's redesign, with power losses

[2100](2100-where-the-time-goes.md) found an ordinary night bound by the coordinator's 8 cores. The question for separate machines: what did
inherited calibration and the single round of refinement change there, and does a night with real power losses, which drop unsynced writes,
give the digest of a night without them?

## Method

That of 2100, with the same 105 machines and links, at commit `a4f65e8` (algorithm version 15). Page caches were dropped before every night. Each night is
one run. The job store and the relays' stores were on disks that lose unsynced writes, as was a quarter of each site machine's space.

| Night | Job, s | Limit, s | Between regions, MB | CPU s: coordinator, largest relay, largest site | Memory, MiB: the same | Cost over the planted centers' |
|---|---|---|---|---|---|---|
| First | 58.7 | 31.1 | 171.2 | 136, 74, 2.4 | 636, 603, 92 | 0.9272 |
| Second, third | 8.4, 9.1 | | 7.1 | | | |
| Fourth | 8.3 | 1.7 | 7.1 | 41, 5.2, 0.1 | 1,032, 497, 50 | 0.9272 |
| Fifth, with three power losses | 23.3 | | At most 18.9 | | | 0.9274 |

The weights summed to 30 billion, and the reported bytes of the first and fourth night equaled the kernels'. The coresets' cost error was not checked.

The power losses were at the outlier site's machine during `sample`, at a relay during `coreset` and at the coordinator 12 s after the start, each with 2 s of downtime. The same
job without faults gave the same digest. The coordinator's loss cost most: it repeats the job, although from the relays' stores.

| Night, step, role | Start, s | Half, 90%, last, s | Request p50, p99, ms | Computing | Disk | Idle | Link | Why the last was last |
|---|---|---|---|---|---|---|---|---|
| First, `pin`, sites | 0.31 | 0.50, 0.59, 1.40 | 7, 393 | 5% | 7% | 83% | 1% | A slow disk: 1.0 s of stall |
| `measure`, sites | 1.47 | 1.64, 1.68, 1.75 | 48, 138 | 17% | 11% | 67% | 1% | No tail |
| `seed`, sites | 1.84 | 5.37, 5.42, 5.45 | 12, 328 | 5% | 3% | 92% | 2% | Three rounds; one request took 2.2 s |
| `count`, sites | 5.70 | 6.33, 6.37, 6.40 | 6, 44 | 4% | 0% | 90% | 5% | No tail |
| `sample`, relays | 6.54 | 10.56, 19.35, 19.35 | 4,516, 12,472 | 24% | 0% | 50% | 0% | More work: the outliers' region took 40 CPU s, the median 21 |
| `anchors`, relays | 19.49 | 20.12, 20.13, 20.13 | 90, 357 | 18% | 0% | 54% | 0% | No tail |
| `coreset`, coordinator | 20.00 | 52.45 | | 37% | 1% | | 91% | The link: 74 MB against 45 |
| `refine`, `calibrate`, coordinator | 46.04 | 58.57 | | 39%, 74% | 1% | | 50% | Computing, after the relays' last reply at 52.1 s |
| Fourth, `pin`, sites | 0.28 | 0.40, 0.43, 0.45 | 6, 49 | 4% | 6% | 84% | 0% | No tail |
| `measure`, sites | 0.73 | 0.91, 1.00, 1.17 | 44, 271 | 14% | 9% | 71% | 1% | 0.2 s of stall |
| `sample`, relays | 0.68 | 1.55, 1.88, 1.88 | 818, 1,185 | 18% | 0% | 27% | 1% | Waiting for its sites |
| `coreset`, `solve`, coordinator | 1.97 | 4.11, 4.92 | | 61% | 3% | | 48% | The link, then computing |
| `refine`, relays | 4.99 | 5.43, 5.44, 5.44 | 361, 449 | 47% | 2% | 17% | 4% | No tail |
| `refine` to `finish`, coordinator | 4.94 | 8.15 | | 77% | 0% | | 4% | Computing: the challenger, calibration and matching |

## What follows

- The changes since 2100 removed the slow second and third night (12.3 and 13.8 s), but not the coordinator's 40 CPU s. It still computes for 2.7 s after the last reply.
- The first night's tail is one region: three relays wait 9 s for the one with the outlier site, and the link is idle for 26 of 59 s.

## Version 16

The question for a second run: do eight streams to the outlier site remove the first night's tail, and how much of the coordinator's 2.7 s does the
prefetch of [2161](../centers/2161-work-before-the-parts-arrive.md) remove on 8 cores?

The run was at commit `28b31e1`. Some machines had no AVX-512 this time, so its CPU times are higher and the two runs do not compare directly.

| Night | Job, s | Limit, s | Between regions, MB | CPU s: coordinator, largest relay, largest site | Cost over the planted centers' |
|---|---|---|---|---|---|
| First | 66.7 | 31.0 | 171.8 | 158, 93, 3.0 | 0.9271 |
| Second, third | 8.9, 8.1 | | 7.1 | | |
| Fourth | 7.2 | 1.7 | 7.1 | 44, 6.4, 0.2 | 0.9273 |
| Fifth, with three power losses and the digest of a run without | 18.8 | | At most 14.7 | | |

| Night, step, role | Start, s | Half, 90%, last, s | Request p50, p99, ms | Computing | Disk | Idle | Link | Why the last was last |
|---|---|---|---|---|---|---|---|---|
| First, `pin`, sites | 0.32 | 0.43, 0.63, 0.70 | 7, 161 | 5% | 5% | 84% | 3% | No tail |
| `measure`, sites | 0.78 | 0.93, 0.97, 1.12 | 45, 195 | 21% | 11% | 63% | 1% | 0.15 s of stall |
| `seed`, sites | 1.29 | 2.91, 3.11, 3.17 | 17, 620 | 11% | 5% | 81% | 4% | Three rounds |
| `count`, sites | 3.25 | 3.87, 3.90, 4.01 | 7, 83 | 5% | 0% | 87% | 5% | No tail |
| `sample`, relays | 4.22 | 9.68, 19.94, 19.94 | 7,944, 15,572 | 29% | 0% | 42% | 0% | Not its CPU time: 40 s against a median of 33 |
| `anchors`, relays | 19.97 | 20.64, 20.65, 20.65 | 75, 572 | 19% | 0% | 53% | 0% | No tail |
| `coreset`, `solve`, coordinator | 20.57 | 54.52, 53.80 | | 39% | 1% | | 86% | The link |
| `refine`, `calibrate`, coordinator | 53.81 | 66.60 | | 51%, 86% | 0% | | 7% | Computing, after the relays' last reply at 59.3 s |
| Fourth, `pin`, sites | 0.25 | 0.33, 0.36, 0.59 | 8, 87 | 6% | 8% | 79% | 1% | 0.09 s of stall |
| `measure`, sites | 0.86 | 1.01, 1.06, 1.30 | 50, 261 | 20% | 10% | 62% | 1% | 0.14 s of stall |
| `sample`, relays | 0.81 | 1.64, 1.96, 1.96 | 810, 1,150 | 24% | 0% | 24% | 1% | 1.5 times the median CPU time |
| `coreset`, `solve`, coordinator | 2.06 | 4.47, 4.27 | | 78% | 1% | | 43% | Two batches on the link |
| `refine`, relays | 4.30 | 4.66, 4.87, 4.87 | 317, 567 | 41% | 1% | 37% | 5% | No tail |
| `refine`, `calibrate`, coordinator | 4.27 | 7.11 | | 97% | 0% | | 5% | Computing |

## What stands in the way

- **The first night's tail is still there:** half of the relays finish `sample` 10 s before the last. The eight streams did not remove it, and its cause is not known.
  No part is sent before it ends, so the link is idle for 33 of 67 s.
- **An ordinary night is bound by the coordinator.** Its 8 cores are 76 to 97% busy from 0.8 s on, so more overlap gains little; the challenger needs less work.
- On one host, the check of [2221](../../bugs/coreset/2221-group-between-two-boundaries.md) is the likely reason why 10 of 27 nights of `nightly` take 5.8 s instead of 4.2: `calibrate` ends 1.6 s after `refine`. Before it, about one night in seven decoded all rows.
