# 0890: What the bug fixes cost

`make build && bench/nights --nights ordinary ordinary` on `6a70870` (algorithm version 6) and `67f13ad` (version 7), alternately, three times
each, on one otherwise idle virtual machine with 32 AMD EPYC cores. There were no warm-up runs, and no run is omitted. All six passed their checks.
`docs/performance.md` has the method.

**Result.** By the medians, the first night takes 1.28 times as long, and the two ordinary nights 2.22 and 2.56 times. They send 1.47, 1.57 and 1.88 times the
bytes between regions. The centers cost 0.2% less, and fewer labels change. Nothing was tuned.

Cells with three values are the runs in order; one value holds for all three.

| Night | Measure | `6a70870` | `67f13ad` |
|---|---|---|---|
| 1, first | Job, s | 23.62, 23.64, 23.23 | 30.11, 30.31, 31.11 |
| | Roofline, s | 15.58 | 22.10, 22.10, 22.11 |
| | Ingest, s | 7.21, 8.41, 7.64 | 8.46, 8.86, 8.35 |
| | Between regions, MB | 100.39, 100.36, 100.43 | 147.87, 147.81, 147.93 |
| | All links, MB | 1,614 | 1,728 |
| | Cost | 0.9039 | 0.9016 |
| | Coordinator, MiB | 1,185, 1,224, 1,188 | 1,345, 1,334, 1,305 |
| | Relay, MiB | 1,962, 1,957, 1,952 | 2,004, 1,997, 1,991 |
| | Site, MiB | 52, 52, 53 | 53 |
| 2, ordinary | Job, s | 11.85, 11.42, 11.37 | 25.36, 25.78, 25.11 |
| | Roofline, s | 4.20, 4.19, 4.20 | 5.47 |
| | Ingest, s | 4.21, 4.21, 4.33 | 4.67, 4.86, 4.61 |
| | Between regions, MB | 20.39, 20.39, 20.40 | 32.06, 32.04, 32.04 |
| | All links, MB | 1,508 | 1,574 |
| | Reused rows, % | 86.9 | 87.3 |
| | Cost | 0.9036 | 0.9015 |
| | Changed labels, % | 0.118 | 0.054 |
| | Coordinator, MiB | 1,393, 1,373, 1,379 | 1,560, 1,594, 1,619 |
| | Relay, MiB | 1,898, 1,929, 1,919 | 2,068, 2,064, 2,068 |
| | Site, MiB | 52 | 52, 53, 52 |
| 3, ordinary | Job, s | 10.32, 10.75, 10.33 | 25.74, 26.42, 26.84 |
| | Roofline, s | 3.04 | 4.10 |
| | Ingest, s | 4.19, 4.21, 4.11 | 4.69, 4.73, 4.82 |
| | Between regions, MB | 12.22, 12.21, 12.22 | 23.03, 23.03, 23.02 |
| | All links, MB | 1,496 | 1,564 |
| | Reused rows, % | 95.3 | 93.1 |
| | Cost | 0.9035 | 0.9015 |
| | Changed labels, % | 0.025 | 0.021 |
| | Coordinator, MiB | 1,387, 1,410, 1,397 | 1,659, 1,596, 1,592 |
| | Relay, MiB | 1,898, 1,927, 1,905 | 2,082, 2,088, 2,097 |
| | Site, MiB | 51, 54, 54 | 52, 53, 53 |
| | Coreset rows | 1,243,699 | 1,904,301 |
| | Coreset error on the job's centers, % | -0.12 ± 0.09 | -0.10 ± 0.09 |
| | `anchors`, s | 1.24, 1.32, 1.29 | 2.99, 3.35, 3.42 |
| | `solve`, s | 2.47, 2.47, 2.27 | 14.11, 14.15, 14.40 |
| | `refine`, s | 1.48, 1.50, 1.43 | 3.66, 3.61, 3.70 |
| Whole command | Wall time, s | 114.9, 119.2, 118.3 | 160.9, 167.7, 165.9 |
| | CPU time, s | 1,912, 1,980, 1,922 | 3,182, 3,285, 3,229 |

`solve` accounts for 12 of the third night's 16 additional seconds. The likely cause is that a warm job [also solves from scratch](../centers/0681-cold-comparison.md); the fixes
were not timed separately. That night's coreset has 53% more rows.

**Repeated on `e6057ec`**, by the same method. All six runs passed. Bytes, costs and changed labels are as above. Ingest is slower, probably by
the additional commits of [0628](../catalog/0628-purge-misses-an-interrupted-ingest.md).

| Night | Measure | `6a70870` | `e6057ec` |
|---|---|---|---|
| 1, first | Job, s | 24.65, 23.46, 23.75 | 30.38, 31.53, 30.43 |
| | Ingest, s | 7.61, 8.11, 8.70 | 10.43, 10.49, 10.54 |
| 2, ordinary | Job, s | 11.58, 11.29, 11.28 | 26.09, 25.90, 25.75 |
| | Ingest, s | 4.19, 4.25, 4.17 | 5.24, 5.20, 5.23 |
| 3, ordinary | Job, s | 11.18, 10.88, 10.73 | 27.61, 26.66, 26.40 |
| | Ingest, s | 4.26, 4.29, 4.35 | 5.60, 5.32, 5.19 |

**Repeated on `6f95947`**, by the same method. All six runs passed, and the bytes between regions are as above.

| Night | Measure | `6a70870` | `6f95947` |
|---|---|---|---|
| 1, first | Job, s | 24.61, 23.92, 23.51 | 30.26, 30.30, 30.29 |
| | Ingest, s | 7.79, 8.72, 8.19 | 9.75, 11.33, 9.95 |
| 2, ordinary | Job, s | 12.28, 11.44, 11.23 | 27.11, 27.20, 26.65 |
| | Ingest, s | 4.48, 4.43, 4.45 | 5.99, 6.71, 6.08 |
| 3, ordinary | Job, s | 11.12, 10.86, 10.86 | 27.23, 27.42, 27.47 |
| | Ingest, s | 4.26, 4.39, 4.39 | 6.26, 6.22, 6.43 |

**Repeated on `157ef00`**, by the same method. All six runs passed, and the bytes between regions are as above.

| Night | Measure | `6a70870` | `157ef00` |
|---|---|---|---|
| 1, first | Job, s | 24.32, 23.01, 23.80 | 30.16, 30.12, 30.11 |
| | Ingest, s | 7.95, 7.51, 7.94 | 9.56, 10.02, 9.31 |
| | Coordinator, MiB | 1,207, 1,184, 1,198 | 1,680, 1,489, 1,577 |
| 2, ordinary | Job, s | 11.43, 10.97, 10.78 | 26.53, 26.61, 25.80 |
| | Ingest, s | 4.01, 4.07, 4.00 | 5.52, 5.36, 5.51 |
| | Coordinator, MiB | 1,351, 1,379, 1,378 | 1,910, 1,978, 1,933 |
| 3, ordinary | Job, s | 10.72, 10.36, 10.27 | 26.62, 26.60, 26.99 |
| | Ingest, s | 4.06, 4.01, 4.06 | 5.35, 5.31, 5.52 |
| | Coordinator, MiB | 1,346, 1,359, 1,403 | 1,768, 1,812, 1,899 |

**Repeated on `b926662`**, by the same method. All six runs passed. The nights' median job times rose from 23.8, 11.2 and 10.7 s to 30.3, 26.5 and 26.9 s,
and their ingests from 7.8, 4.2 and 4.1 s to 9.9, 5.4 and 5.4 s. The bytes are as above.

**Not run:** `embeddings`, the later nights, the crashes, the peers, and any commit after `b926662`. The step times of the first two nights were not kept.
