# Whole nights at 30 billion rows, in uneven regions

[2100](2100-where-the-time-goes.md) and [2240](2240-full-size-after-the-redesign.md) timed only the job, in four equal regions, and did not check the coreset's cost error. One host cannot hold the
sample indexes, and shares its cores among 800 sites. The questions for separate machines:

1. Where does the time of all five commands of a night go, with uneven regions and cold disks?
2. Do the weight sum, the cost error, the centers' cost, the byte budget and the label counts hold at this size, also on a night that renews its plan and on one with power losses?
3. Why does the outlier site's region end `sample` 10 s after the others?

## Method

That of 2100, at commit `bc541f5` (algorithm version 18), with these changes. The regions hold 40, 30, 20 and 10% of the rows on 40, 30, 20 and 10 machines, so every machine has 300 million rows, in 2 to 21 sites.
The coordinator is in the first region, and the outlier site in the second. A site has threads in proportion to its rows: 765 have one, among them the outlier site. All machines were AMD EPYC with AVX-512 VNNI, whose speeds
differed by a factor of up to 2.6. `bench/deploy night` runs the five commands of `docs/nightly.md`. Page caches were dropped before each ingest and, except on the second night, again before the job. Each figure is from one run.
`perf` sampled the relays, the coordinator and the outlier site at 99 Hz during the first, third and sixth job. The run took 249 core-hours.

Each night labeled and exported its newest day, 1.07 billion rows. After the sixth, all 30 billion were labeled and exported once.

## Time beside the limit

A job's limit is `bench/harness/roofline.py`, as in 2100. The other limits leave out generating the rows. That of `ingest` is one round trip, plus 33 bytes of index a row at 1,000 MiB/s. That of `assign` is two sets of centers on a link (4.2 s), plus a quarter of all
products at the cores' int8 peak. That of `export-labels` is one round trip, plus reading 12 and writing 22 bytes a row. **Site CPU** is what the site machines used, divided by their 400 cores: the time of today's code without waiting or tail.

| Command | Time, s | Limit, s | Ratio | Site CPU, s | Coordinator's CPU, s | Between regions, MB |
|---|---|---|---|---|---|---|
| Job, first night | 47.2 | 34.3 | 1.4 | | 67 | 143.5 |
| Job, nights 2 to 4 | 14.5, 16.4, 15.1 | 2.1 | 7 | | 60 on night 4 | 12.7 |
| Job, night 5, with three power losses | 22.8 | 2.7 | | | | At most 16.1 |
| Job, night 6, with 29% new rows and a new plan | 32.8 | 14.2 | 2.3 | | 102 | 60.5 |
| `ingest`, 28 days | 149 | 9.6 | 16 | 45 | 129 | |
| `ingest`, 8 days | 46 | 2.8 | 16 | | 43 | |
| `ingest`, one day, four nights | 7.6 to 9.1 | 0.5 | 17 | 2.1 | 11 | |
| `assign --compare-with`, one day, five nights | 32 to 39 | 6.2 | 5.5 | 14.6 | 4 | 31.5 |
| `assign --compare-with`, all rows | 682 | 61 | 11 | 349 | | 31.9 |
| `export-labels`, one day, six nights | 18 to 23 | 0.5 | 45 | 1.7 | 11 | About 64 |
| `export-labels`, all rows, 648 GB | 51.5 | 9.8 | 5.3 | 20 | 13 | |
| `drop-partition`, six nights | 2.5 to 2.7 | 0.15 | 17 | | 1 | 0.4 |

## Phases

The columns are those of 2100. **Link** is the measured share of sending. For the operations, **computing** counts all of a machine's processes, since a site runs them in a child process, and **idle** is left out, since a site also waits inside that process.

| Night, step, role | Start, s | Half, 90%, last, s | Request p50, p99, ms | Computing | Disk | Idle | Link | Why the last was last |
|---|---|---|---|---|---|---|---|---|
| **First**, `pin`, sites | 0.27 | 0.36, 0.40, 0.55 | 7, 109 | 5% | 6% | 84% | 2% | 0.12 s of disk stall |
| `measure`, sites | 0.76 | 0.90, 0.95, 1.13 | 41, 170 | 17% | 10% | 67% | 1% | Twice the median CPU time, and 0.14 s of stall |
| `seed`, sites | 1.21 | 2.68, 2.72, 2.81 | 10, 348 | 11% | 12% | 75% | 4% | No tail: three rounds |
| `count`, sites | 2.95 | 3.81, 3.84, 3.86 | 4, 26 | 2% | 0% | 95% | 7% | No tail: two round trips |
| `sample`, sites | 3.95 | 10.29, 10.96, 10.97 | 0.2, 66 | 2% | 0% | 97% | 0% | Waiting for their relay |
| `sample`, relays | 3.98 | 8.12, 11.14, 11.14 | 4,045, 7,035 | 31% | 0% | 25% | 0% | More work: 26 CPU s against a median of 16, at under half of its cores |
| `anchors`, relays | 11.25 | 11.70, 11.70, 11.70 | 63, 252 | 21% | 0% | 53% | 0% | No tail |
| `coreset`, relays | 11.63 | 13.56, 46.12, 46.12 | 267, 696 | 7% | 0% | 91% | 93% | More bytes: 81 MB against 34 and 19 |
| `solve`, coordinator | 11.62 | 29.68 | | 37% | 1% | | 96% | Waiting for its sample |
| `refine`, relays | 29.72 | 34.63, 41.17, 41.17 | 197, 562 | 6% | 0% | 93% | 99% | Sharing the link with the parts |
| `calibrate`, coordinator | 41.59 | 46.92 | | 26% | 0% | | 69% | Waiting for the last part |
| **Fourth**, `pin`, sites | 0.25 | 0.35, 0.43, 0.53 | 6, 102 | 3% | 4% | 88% | 1% | 0.10 s of stall |
| `measure`, sites | 0.80 | 0.98, 1.08, 1.37 | 43, 333 | 15% | 7% | 73% | 2% | Twice the median CPU time, in the region with 20 sites a machine |
| `sample`, relays | 0.80 | 1.72, 2.12, 2.12 | 989, 1,198 | 19% | 0% | 29% | 2% | Waiting for that machine before its three calls to every site |
| `coreset`, relays | 2.29 | 2.47, 2.68, 2.68 | 128, 301 | 17% | 0% | 53% | | No tail |
| `coreset`, `solve`, coordinator | 2.26 | 4.40, 3.90 | | 38% | 1% | | 54% | The link |
| `refine`, relays | 3.94 | 14.51, 14.69, 14.69 | 241, 802 | 7% | 0% | 88% | 5% | Waiting for the coordinator |
| `refine`, `calibrate`, coordinator | 3.91 | 14.86 | | 58% | 0% | | 5% | The solution from scratch fills 8 cores until 10.5 s. Then they idle through three rounds of 1.4 s |
| **Sixth**, `sample`, relays | 3.32 | 7.87, 9.63, 9.63 | 4,218, 5,366 | 34% | 0% | 37% | 0% | As on the first night |
| `coreset`, coordinator | 10.24 | 23.00 | | 62% | 1% | | 94% | The link |
| `refine`, `calibrate`, coordinator | 16.48 | 32.50 | | 60% | 1% | | 43% | Computing until 27 s, then idle through the rounds |
| **`ingest`**, 28 days, sites | 0.16 | 119, 149, 149 | 4,011, 16,064 | 30% | 2% | | | Waiting for the catalog, from 45 s on |
| `ingest`, one day, sites | 0.17 | 6.5, 7.1, 8.7 | 1,011, 2,020 | 30% | 1% | | | Waiting for the catalog, from 3 s on. The median local site ends at 2.2 s |
| **`assign`**, one day, sites | 6.95 | 24.2, 30.3, 33.8 | 13,400, 23,400 | 62% | 0% | 29% | | A slower machine: 92 CPU s against a median of 58, for as many rows |
| `assign`, all rows, sites | 7.54 | 392, 512, 680 | 317,000, 551,000 | 68% | 0% | 22% | | Slower machines: 2,360 CPU s against a median of 1,340 |
| **`export-labels`**, one day, sites | 0.17 | 9.9, 17.3, 22.9 | 1,130, 8,007 | 9% | 0% | | | Waiting for the job's report over the link. The local region ends at 3.7 s |
| `export-labels`, all rows, sites | 0.20 | 27.3, 36.4, 51.4 | 4,006, 13,875 | 55% | 5% | | | Not examined |

The requests of an operation are polls with a growing timeout. Those of `assign` are each site's longest, and start after its relay has sent it the centers, 2.1 GB for all its sites.

## Checks

| Night | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Cost error on the job's centers, ± 0.08% | -0.10% | -1.12% | -1.17% | -1.15% | -0.72% | -0.11% |
| On the planted centers | +0.07% | +0.23% | +0.18% | +0.20% | +0.21% | +0.02% |
| On every tenth of the job's centers | -0.12% | +0.63% | +0.59% | +0.60% | +0.57% | -0.26% |
| Centers' cost over the planted centers' | 0.9259 | 0.9260 | 0.9262 | 0.9265 | 0.9266 | 0.9265 |
| Changed labels | | 0.019% | 0.003% | 0.003% | 0.003% | 0.033% |

The reference is 400,000 independent rows and all 200,000 outliers. The error on the job's centers is ten times larger under an inherited plan, but well within ε. [3262](../../bugs/coreset/3262-outliers-received-a-clusters-weight.md) has the probable cause, which could exceed ε on other centers.

- Every night's weights summed to 30 billion, and its bytes were at most 40% of either budget. Without faults, the reported bytes equaled the kernels' to 0.1%.
- The exact cost of all 30 billion rows was 0.03% above the sixth job's estimate.
- The row counts of `assign`, of `export-labels` and of the 800 Parquet footers agreed every time, and equaled the ingested rows where one day was new. One site's 405,678 labels of a day equaled NumPy's.
- The power losses, each with 2 s of downtime, hit the outlier site's machine during `sample`, its region's relay, a member of the log, during `refine`, and the coordinator 15 s after the start. The client died with the coordinator, and repeated its command.
  A rerun without faults or caches gave the same digest.

## What follows

- **An ordinary night takes twice as long as in 2240**, because it now solves from scratch: 6.5 s of computing on 8 cores, and 4.3 s of further rounds.
- **The first night is bound by the outlier region's link**, which is idle for the first 11.6 s.
- **The late `sample` is the relay's own work, not the outlier site's.** That site served its 300 row requests in 0.6 s. The relay spends 2 s on headers and first batches, 45% of its CPU time there in page faults. It then fits the anchors for 1.2 s with no request open.
  In the last 3.8 s it uses 3.7 of 8 cores, with one thread three quarters busy, so serial work seems to alternate with each batch's search. The region with 40% of the rows ends only 0.7 s earlier. The tail was 3 s; the 10 s of 2240 did not recur, so their cause remains unproven.
- **`ingest --all-sites` is quadratic in the catalog.** A profile with only 100 million rows, which took 160 s, has 140 CPU s in `check_contents` on one core, 104 of them in decompressing file lists. The one-host benchmark ingests with local commands, and does not show it.
- **`export-labels` waits for the link.** Every site fetches the job's report: the coordinator sent 85 MB, or 8.5 s on each link. It also logged hundreds of connections that a peer had closed.
- **A whole ordinary night is `assign`:** 682 of about 760 s, at 215,000 rows a core-second including their generation. Half of the machines end at 392 s; the rest is the tail of slow machines, whose rows cannot move. Its `completed_fraction` was 0.04 after two and after six minutes: the estimate uses only finished steps, and sites report no progress within `assign`.
