# Profile of an ordinary night

## Problem

An ordinary `nightly` night takes 4.74 s against a target of 3.5 s, and the coordinator 1.29 GiB against 1 GiB. This entry has a
profile at full size, and three changes that were not kept. The host was oversubscribed three to seven times, so it has no wall times.

## Sites: 16 to 18 CPU s

| Share of 40 sites' samples | Work |
|---|---|
| 40% | Kernel. Page faults are the largest item, with about 12% |
| 26% | Assigning about 1,100 rows to cells. Listing the 7,500 seeds by pivot takes 16% |
| 16% | libc, mostly malloc and memmove |
| 2% | Decoding the seeds |

No single change can therefore bring the sites near 3 CPU s.

## Coordinator: 1,250 to 1,300 MiB

| MiB at the solve's peak | Holder |
|---|---|
| 505 | The warm start's two samples. `choose_half_fraction` rounds up to sixteenths twice, so each has about 250,000 rows instead of 160,000 |
| 260 | Decoded parts: the heap's growth during the prefetch |
| 220 to 290 | The heap between jobs. It is 95 MiB after a restart |
| 130 to 180 | Other buffers of 4 MiB or more |

Refinement reaches about the same peak, since the challenger's samples, one of 252 MiB, overlap with calibration.

## Not kept

| Change | Result |
|---|---|
| A site with few rows searches all seeds, and evaluates the pivot rule only for each row's nearest ones | The same cells. 10 ms fall to 4 to 7 ms in isolation, and the assignment's share from 26% to 18%. The sites' total was 17.2 CPU s against 15.9 to 18.0, which does not justify a second search |
| 8 malloc arenas at the coordinator instead of 32 | Peaks of 1,239 to 1,299 MiB, against 1,254 to 1,351 |
| TBB's `leave_policy::fast`, because idle workers' `sched_yield` loops had about 45% of the coordinator's samples | 34.9 and 37.9 CPU s, against 35.0 to 39.8. An idle host may differ |

A row's nearest seed often does not apply to its pivot. The first change needed each row's best seed per group of 512: with
a scan of all seeds after each such miss, it was slower than the lists.
