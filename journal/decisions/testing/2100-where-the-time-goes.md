# Where the time goes at 30 billion rows

One host shares its 32 cores among 800 sites, so it cannot answer this question: on separate machines with cold disks, which steps
are limited by computation, which by their slowest machine, and which by waiting?

## Method

`full`: 30 billion x 256 rows, generated on read, k = 5,000, 800 sites in four regions, at commit `fab4c9f` (the algorithm of version 14).
There were 100 site machines with 4 cores and 8 sites each, and 8-core machines for each relay and the coordinator: virtual AMD EPYC with
AVX-512 VNNI, whose speeds can differ by a factor of two. Remote regions had 20 Mbit/s and a 150 ms round trip, with real TCP (BBR) and a queue that
drops packets. Site disks gave 1,000 MiB/s and 24,000 operations a second. Page caches were dropped before both nights. Each night is one run.

`bench/deploy monitor` records each machine's CPU time and I/O stall every 50 ms, its received bytes every 250 ms, and the start and end of every
request. `bench/check-deployment --monitors` prints the tables. A machine has **finished** a step when its last request of that step has
ended; with four relays, 90% is the last. The shares run from the role's first request until 90% had finished: **computing** is the share of all
cores, **disk** the time with a task stalled on I/O, and **idle** the time without an open request, in which the machine waits for the node above it.
A relay with an open request and free cores waits for its sites, or runs serial code. **Link** is the busiest link's utilization.

The **limit** is `bench/harness/roofline.py`: the job's own bytes on the busiest link, its sequential round trips, and each step's products and
bytes at the cores' and disks' peak rates.

| Night | Job, s | Limit, s | Ratio | Busiest link, MB | CPU s: coordinator, largest relay, largest site | Cost over the planted centers' |
|---|---|---|---|---|---|---|
| First | 59.2 | 31.2 | 1.9 | 74.5 | 119, 60, 2.3 | 0.9271 |
| Second, third (cached) | 12.3, 13.8 | | | | Third: 44, 6.0, 0.1 | |
| Fourth, ordinary | 8.6 | 1.85 | 4.6 | 3.2 | 40, 6.4, 0.1 | 0.9271 |

The weights summed to 30 billion. The coresets' cost error was not checked in this run. Ingest took 53, 65 and 85 s (half, 90%, last machine) for
28 days, and 4.5, 5.2 and 7.1 s for one.

## First night

| Step, role | Start, s | Half, 90%, last, s | Request p50, p99, ms | Computing | Disk | Idle | Link | Why the last was last |
|---|---|---|---|---|---|---|---|---|
| `pin`, sites | 0.35 | 0.61, 0.65, 1.52 | 7, 155 | 5% | 5% | 85% | 1% | A slow disk: 0.95 s of stall |
| `measure`, sites | 1.66 | 1.84, 1.94, 2.12 | 52, 247 | 14% | 10% | 70% | 0% | 1.5 times the median CPU time, and 0.13 s of stall |
| `seed`, sites | 2.20 | 4.40, 4.46, 4.52 | 13, 542 | 9% | 9% | 80% | 3% | No tail: three rounds, each behind the outlier site |
| `count`, sites | 4.91 | 5.59, 5.61, 5.64 | 6, 65 | 4% | 0% | 90% | 5% | No tail: two round trips |
| `sample`, sites | 5.75 | 9.97, 15.12, 15.18 | 0.2, 84 | 1% | 0% | 98% | | Waiting for their relay |
| `sample`, relays | 5.74 | 10.08, 15.34, 15.34 | 4,873, 9,370 | 31% | 0% | 41% | 1% | More work: the outliers' region took 38 CPU s, the median 20; its outlier site served alone for 4.1 s |
| `anchors`, relays | 15.51 | 16.21, 16.22, 16.22 | 99, 400 | 17% | 2% | 50% | 2% | No tail |
| `coreset`, relays | 16.12 | 28.28, 42.74, 42.74 | 533, 815 | 5% | 0% | 93% | 79% | More bytes: 73 MB against 44. Its link also stood still for 4 s, and a connection to another relay for 10 s |
| `coreset`, coordinator | 16.11 | 53.30 | | 33% | 0% | | 79% | The link |
| `solve`, coordinator | 16.12 | 49.59 | | 36% | 0% | | 79% | Waiting for its sample |
| `refine`, relays | 49.63 | 55.84, 56.12, 56.12 | 503, 811 | 19% | 0% | 76% | 42% | Three rounds; the first shares the link with the last parts |
| `calibrate`, coordinator | 57.04 | 59.08 | | 87% | 0% | | 0% | Computing |

## Ordinary night

| Step, role | Start, s | Half, 90%, last, s | Request p50, p99, ms | Computing | Disk | Idle | Link | Why the last was last |
|---|---|---|---|---|---|---|---|---|
| `pin`, sites | 0.23 | 0.35, 0.38, 0.45 | 11, 89 | 4% | 6% | 84% | 1% | 0.09 s of stall. The step starts after a commit, and is a round trip of its own |
| `measure`, sites | 0.71 | 0.91, 1.01, 1.78 | 55, 285 | 14% | 10% | 69% | 4% | A slow disk: 0.90 s of stall |
| `sample`, sites | 0.99 | 1.36, 2.00, 2.04 | 1, 77 | 3% | 1% | 93% | | Waiting for that disk, as did its whole region |
| `sample`, relays | 0.66 | 1.48, 2.14, 2.14 | 949, 1,350 | 16% | 0% | 34% | 4% | The same |
| `coreset`, relays | 2.39 | 3.19, 3.78, 3.78 | 135, 247 | 7% | 0% | 79% | 44% | Two batches of requests, one after the other |
| `solve`, coordinator | 2.40 | 4.63 | | 44% | 1% | | 46% | Waiting for the parts |
| `refine`, relays | 4.64 | 4.96, 5.16, 5.16 | 259, 419 | 41% | 1% | 43% | | 1.3 times the median CPU time |
| `refine` to `finish`, coordinator | 4.63 | 8.56 | | 92% | 0% | | 5% | Computing: the challenger, calibration and matching |

## What follows

- **Sites are idle.** No step keeps more than 14% of their cores busy. Work there is free; work on the coordinator is not.
- **The ordinary night is bound by the coordinator's CPU**: 40 CPU s on 8 cores, three quarters of them after the last part has arrived. On one
  32-core host this took 2 s and looked small. On the third night, the same phase took 8.7 s with half of the cores idle.
- **Before that it waits**: 4.6 s for 1.3 s of bytes, in seven sequential round trips.
- **The first night's link is idle for 26 of 59 s**: 16 s before the first part, 4 s behind a stalled connection, and 6 s after the last part.

## Changes so far

Later batches of parts no longer wait for the first one, calibration follows the change ([1961](../coreset/1961-inherited-calibration.md)), an ordinary night takes one
round of refinement ([2022](../centers/2022-centers-for-the-next-night.md)), and the challenger's rows are labeled during `sample` ([1925](../centers/1925-challenger-prefetch.md)). The challenger also
gained a test that it needed for accuracy ([1920](../centers/1920-blocks-at-every-k.md)). On one host, together, an ordinary night went from 5.1 to 4.5 s, with the coordinator's 60 CPU s
unchanged. The run on separate machines has not been repeated.
