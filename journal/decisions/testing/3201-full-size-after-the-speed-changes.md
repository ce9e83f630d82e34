# Whole nights at 30 billion rows, after the speed changes

The changes that followed [3200](3200-whole-nights-at-full-size.md) were measured on one host, which cannot hold the sample indexes and shares its cores among 800 sites. The questions for separate machines:

1. What do they gain at full size, and where does the time of a night's five commands go now?
2. Do the checks of 3200 still pass, and has the fix of 3262 removed the cost error of -1.1% under an inherited plan?

**All checks pass, and the cost error is gone. `export-labels` and `drop-partition` take a third of the time, but the jobs and `assign` took longer, on slower machines.**
With [both commits on the same machines](#both-commits-on-the-same-machines), **the new job is faster: by 9% on the first night, and by 19% on an ordinary one.**

## Method

That of 3200, at commit `1b64fea7`, without labeling all rows. `perf` ran during the first and third job. The run took 157 core-hours. Each figure is from one run, and **those of 3200 are in parentheses**.

The machines were other ones, all AMD EPYC of family 25, model 17 (Zen 4); 3200 did not record the model. The median site machine needed 1.15 times the CPU time of 3200 for the first `ingest`, and 1.4 times for `assign`.
The slowest needed 2.2 and 2.9 times the median. To separate the code from the machines, each of the four relay machines then ran both commits, two in each order, with
`bench/whole-nights --rows 4000000 --sites 8 --link-mbit 1000`. These are the means:

| One machine with 8 cores | `bc541f5` | `1b64fea7` |
|---|---|---|
| First job, s | 26.7 | 24.9 |
| Ordinary job, s | 8.8 | 6.5 |
| Its coordinator's CPU, s | 40 | 26 |
| First `assign`, sites' CPU, s | 27.5 | 27.4 |
| `assign --compare-with`, s | 3.0 | 2.5 |
| Its sites' CPU, s | 5.5 | 5.9 |

So most of the slowdown of `assign` is the machines'. The last section compares the jobs at full size.

## Time beside the limit

The limits and **Site CPU** are counted as in 3200, except that `assign` now has to send only one set of centers.

| Command | Time, s | Limit, s | Ratio | Site CPU, s | Coordinator's CPU, s | Between regions, MB |
|---|---|---|---|---|---|---|
| Job, first night | 56.6 (47.2) | 34.5 | 1.6 (1.4) | | 103 (67) | 144.2 (143.5) |
| Job, nights 2 to 4 | 21.4, 22.1, 22.4 (14.5 to 16.4) | 2.1 | 10 (7) | | 83 to 90 (60) | 11.0 (12.7) |
| Job, night 5, with three power losses | 40.1 (22.8) | 2.2 | | | | At most 26.7 (16.1) |
| Job, night 6, with 29% new rows and a new plan | 36.6 (32.8) | 14.2 | 2.6 (2.3) | | 122 (102) | 59.1 (60.5) |
| `ingest`, 28 days | 124 (149) | 9.6 | 13 (16) | 52 (45) | 14 (129) | 22.6 |
| `ingest`, 8 days | 42 (46) | 2.8 | 15 (16) | 15 (13) | 8 (43) | 6.7 |
| `ingest`, one day, four nights | 7.6 to 8.4 (7.6 to 9.1) | 0.5 | 16 (17) | 2.3 (2.1) | 6 (11) | 1.3 |
| `assign --compare-with`, one day, five nights | 71 to 82 (32 to 39) | 4.1 (6.2) | 18 (5.5) | 21 (14.6) | 2 | 16 to 18 (31.5) |
| `export-labels`, one day, six nights | 5.7 to 7.4 (18 to 23) | 0.5 | 13 (45) | 1.4 (1.7) | 8 to 11 (11) | 0.3 (64) |
| `drop-partition`, six nights | 0.8 to 1.0 (2.5 to 2.7) | 0.15 | 6 (17) | | 0.2 (1) | 0.4 to 0.8 (0.4) |

| Anonymous memory during the job, MiB | Night 1 | 2 | 3 | 4 | 6 |
|---|---|---|---|---|---|
| Coordinator | 624 (585) | 888 (816) | 890 (845) | 918 (845) | 1,079 (1,090) |
| Largest relay | 762 (688) | 605 (610) | 608 (680) | 603 (678) | 845 (749) |

## Phases

The columns are those of 3200.

| Night, step, role | Start, s | Half, 90%, last, s | Request p50, p99, ms | Computing | Disk | Idle | Link | Why the last was last |
|---|---|---|---|---|---|---|---|---|
| **First**, `pin`, sites | 0.14 | 0.27, 0.31, 0.42 (0.55) | 7, 61 | 4% | 5% | 87% | 2% | 0.08 s of disk stall |
| `measure`, sites | 0.82 | 0.99, 1.06, 1.19 (1.13) | 35, 173 | 13% | 8% | 71% | 0% | No tail |
| `seed`, sites | 1.28 | 3.43, 3.61, 3.71 (2.81) | 13, 426 | 7% | 9% | 83% | 3% | No tail: three rounds |
| `count`, sites | 3.87 | 4.47, 4.50, 4.53 (3.86) | 5, 42 | 4% | 0% | 92% | 7% | No tail |
| `sample`, sites | 4.70 | 16.38, 18.82, 18.83 (10.97) | 0.3, 59 | 1% | 0% | 98% | 33% | Waiting for their relay |
| `anchors`, relays, both calls | 4.72 | 19.41, 19.50, 19.50 (11.70) | 1,768, 7,731 | 23% | 0% | 52% | | The outlier region's relay: 48 CPU s against a median of 23 |
| `sample`, relays, the other slices | 13.32 | 14.40, 19.02, 19.02 (11.14) | 2,098, 5,559 | 25% | 0% | 53% | | The same relay: 22 CPU s against 11 |
| `coreset`, relays | 12.90 | 21.68, 40.96, 40.96 (46.12) | 284, 1,315 | 10% | 0% | 82% | 88% | More bytes: 80 MB against 33 and 18. The last part arrived at 49.7 s (46.8) |
| `solve`, coordinator | 19.75 | 43.42 (29.68) | | 40% | 1% | | 98% | Waiting for its sample until 31 s, then 12 s on 5.4 cores (6 s on 7.5) |
| `refine`, relays | 43.52 | 51.02, 51.74, 51.74 (41.17) | 242, 1,014 | 9% | 0% | 88% | 36% | Sharing the link with the parts |
| `calibrate`, coordinator | 51.95 | 56.23 (46.92) | | 63% | 1% | | 0% | Computing, after the link has finished |
| **Fourth**, `pin`, sites | 0.11 | 0.22, 0.25, 0.37 (0.53) | 6, 58 | 4% | 4% | 85% | 1% | Five times the median CPU time |
| `measure`, sites | 0.69 | 0.87, 0.91, 1.15 (1.37) | 34, 186 | 17% | 8% | 66% | 18% | Three times the median CPU time |
| `sample`, relays | 0.69 | 1.28, 1.83, 1.83 (2.12) | 601, 1,012 | 27% | 0% | 39% | 18% | Waiting for its sites |
| `coreset`, relays | 1.05 | 2.31, 2.34, 2.34 (2.68) | 40, 88 | 19% | 0% | 61% | | No tail |
| `coreset`, `solve`, coordinator | 2.13 | 4.00, 4.79 (4.40, 3.90) | | 50% | 3% | | 55% | The link, then computing |
| `refine`, relays | 4.89 | 21.24, 21.90, 21.90 (14.69) | 217, 822 | 5% | 0% | 93% | 2% | Waiting for the coordinator |
| `refine`, `calibrate`, coordinator | 4.83 | 22.08 (14.86) | | 50% | 0% | | 2% | The solution from scratch until 17.9 s (10.5), then idle through three rounds |
| **Sixth**, `sample`, relays | 4.65 | 8.38, 13.23, 13.23 (9.63) | 3,659, 7,239 | 30% | 0% | 50% | 0% | 33 CPU s against a median of 19 |
| `coreset`, coordinator | 13.72 | 27.54 (23.00) | | 64% | 1% | | 87% | The link |
| `refine`, `calibrate`, coordinator | 21.94 | 36.30 (32.50) | | 71% | 0% | | 37% | Computing until 32.9 s, then idle through the rounds |
| **`ingest`**, 28 days, sites | 0.33 | 57, 72, 123 (119, 149, 149) | 8,010, 16,063 | 69% | 4% | | 0% | The slowest machine: 434 CPU s against a median of 196 |
| `ingest`, one day, sites | 0.21 | 3.4, 4.4, 7.2 (6.5, 7.1, 8.7) | 1,974, 2,061 | 53% | 1% | | 0% | The same machine: 18 CPU s against 9 |
| **`assign`**, one day, sites | 5.52 | 28.7, 37.5, 81.8 (24.2, 30.3, 33.8) | 18,726, 44,191 | 65% | 0% | 26% | 0% | The same machine: 236 CPU s against 80, for as many rows |
| **`export-labels`**, one day, sites | 0.18 | 3.7, 4.6, 5.5 (9.9, 17.3, 22.9) | 2,001, 2,291 | 30% | 2% | | 0% | Twice the median CPU time |

## Checks

| Night | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Cost error on the job's centers, ± 0.08% | -0.11% (-0.10%) | -0.13% (-1.12%) | -0.19% (-1.17%) | -0.17% (-1.15%) | -0.16% (-0.72%) | -0.12% (-0.11%) |
| On the planted centers | +0.07% | +0.06% | 0.00% | +0.03% | +0.03% | +0.01% |
| On every tenth of the job's centers | 0.00% | -0.03% | -0.06% | -0.05% | -0.06% | -0.14% |
| Centers' cost over the planted centers' | 0.9262 (0.9259) | 0.9263 (0.9260) | 0.9265 (0.9262) | 0.9268 (0.9265) | 0.9269 (0.9266) | 0.9266 (0.9265) |
| Changed labels | | 0.054% (0.019%) | 0.042% (0.003%) | 0.015% (0.003%) | 0.009% (0.003%) | 0.066% (0.033%) |

- The drift stayed at 0.12 to 0.21% of the cost, below its limit of 0.625%, so the fix of 3262 never took effect. The error probably vanished because the new solver's centers differ. The run neither confirms nor refutes that cause.
- Every night's weights summed to 30 billion, and its job's bytes were at most 40% of either budget. Without faults, the reported bytes equaled the kernels' to 0.1%.
- The row counts of `export-labels` and of the 800 Parquet footers agreed every night, and equaled the ingested rows where one day was new.
- The power losses hit the outlier site's machine during `pin`, its region's relay during `sample`, and the coordinator 14.5 s after the start. A rerun without faults gave the same digest.
  The relay was back at 8.2 s, but served no request of the job until the coordinator had restarted. That fits a call left open until `progress_timeout_seconds`, which is 10. The job in effect began again at 19 s, so its time is not comparable with 3200.

## What stands in the way

- **On this run's coordinator, the solution from scratch was 13 of an ordinary night's 22 s, and did not fill the cores.** It used 5.2 of 8, against 7.7 in 3200, and the busiest thread worked for 10.7 of 13.5 s.
  The three scan kernels took 32 CPU s on the third night, against 12.5. On the machines of the last section, the same jobs needed 55% of the CPU time, and `calibrate` half the time of the old commit's. Why this machine was so slow is not known.
- **Three rounds of `refine` follow it, for 4.2 s,** with idle cores and links at 2%.
- **On the first night, all links wait for the slowest relay's anchors.** The outlier region's took 8.0 s, and the others' 2.0 to 3.3 s. So the provisional rows of 3140 started at 12.9 s, later than the final rows of 3200. On the same machines, they start 3 to 4 s before the old commit's rows.
  That relay spent 3 s on under one core, with zeroing pages as the largest item, and then 26 CPU s, half of them in `rank_tile` and `estimate_int8_tile`. Its link then needs 32 s, and 6.9 s of the job follow the last part.
- **One slow machine sets the time of `ingest` and `assign`,** since its rows cannot move. The tail after 90% of the machines is 51 of 124 s and 44 of 82 s. The catalog no longer delays `ingest`.
- **`export-labels` mostly waits:** its sites compute for 1.4 of 5.7 s. The median machine ends at 2.8 s in the coordinator's region, and at 4.0 to 4.3 s in the others.

## Both commits on the same machines

Is the job of `1b64fea7` slower or faster than that of `bc541f53` at full size, on the same machines?

**It is faster.** A third set of 105 machines ingested 31 days once, with `1b64fea7`, and then ran only jobs, for 99 core-hours in all. The page caches were dropped before each job.

The commits share the row cache: a first night of `bc541f53` after one of `1b64fea7` reused 99% of its rows, sent 25 MB and took 31.2 s. That job is left out, and whole series alternated instead of single nights.
Before each series, all jobs were deleted, the relays' slices removed and all nodes restarted. The order was new (first night only), old, new, old. Steps are given as start to end, or as the range of their ends.

| | `bc541f53` | `1b64fea7` |
|---|---|---|
| **First night**, job, s | 47.3 (and 53.4, see below) | 43.9, 41.9 |
| `sample` ends, s | 12.5 | 14.7, 12.1 |
| `coreset`, s | 12.9 to 47.0 | 9.7 to 43.5, 8.4 to 41.6 |
| `solve`, `refine`, `calibrate` end, s | 31.1, 40.7, 47.1 | 31.1, 42.4, 43.7 and 29.8, 40.4, 41.7 |
| Coordinator's CPU, s | 67 (73) | 59, 57 |
| Between regions, MB | 143.6 | 144.4 |
| Estimated cost, 10^12 | 17.318 | 17.322 |
| **Nights 2 to 4**, job, s | 15.8, 15.8, 16.0 and 14.9, 13.6, 14.6 | 11.7, 12.2, 12.7 |
| `sample` ends, s | 1.7 to 2.3 | 1.4 to 2.2 |
| `coreset` ends, s | 4.1 to 5.2 | 2.9 to 3.4 |
| `solve` ends, s | 3.3 to 4.6 | 2.8 to 3.0 |
| `calibrate` ends, s | 13.4 to 15.8 | 7.5 to 8.0 |
| `refine` ends, s | 13.4 to 15.7 | 11.5 to 12.5 |
| Coordinator's CPU, s | 56 to 69 | 45 to 50 |
| Between regions, MB | 12.6 | 11.0 to 11.1 |
| Estimated cost, 10^12 | 17.320, 17.319, 17.327 | 17.325, 17.324, 17.332 |

- Every job's weights summed to 30 billion, and repeated jobs had equal digests. The new commit's estimated cost is 0.02 to 0.03% higher every night.
- In the first night of 53.4 s, a call to one relay made no progress for 10 s and timed out, with no fault injected. The cause was not investigated, and the gain of 9% leaves that job out.
- The new commit's second night has the digest of the one above, which took 21.4 s there and 11.7 s here. So times from different machines are not comparable. The old commit never ran at full size on the slow machines, so its time there is unknown.
- The two old series differ by 10% on ordinary nights, and the new one ran once. Its slowest night is still 0.9 s faster than the fastest old one.
- `refine` now ends 4.0 to 4.5 s after `calibrate`, which is a third of an ordinary night.
