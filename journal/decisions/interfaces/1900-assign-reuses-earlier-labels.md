# assign reuses earlier labels

## Problem

`assign --compare-with` searched all 5,000 centers twice for every row, although on an ordinary night 27 of 28 partitions and
92% of the centers are those of the night before.

## Design

A label file has a checksum per center, each partition's object ID, and each row's float64 cost and weight. A site picks the
file that saves the most. No message names an earlier job, so a failover, a deletion or a purge can only cause a miss, and the new
file has no row of a partition that the job lacks.

- No unchanged center is nearer than a row's earlier one. So a changed center that is nearer wins, and otherwise an unchanged
  own center stays. The other rows, and those whose two costs agree within float64's summation error, get a full search.
- The comparison job's labels are the earlier ones. For new rows they are the same update, applied backwards.
- float32 distances were not enough: the segments' costs are float64 sums, and must not depend on reuse. That takes 12 bytes a row
  instead of 8.

The changed centers are searched by `CenterIndex` with `max_costs`, as in `ExactLabelTracker`. That class itself does not fit. It ranks
by float32 costs, whereas labels are those of float64, and it builds its indexes on every call, whereas a site streams thousands of batches.

## Measurements

The site's CPU seconds through the command line, on `nightly` rows in 28 registered `.npy` partitions, with k = 5,000 and d = 256. One
partition is new. 388 centers that hold 7.8% of the rows moved by 0.05 per coordinate. The load average was 130 to 400 on 32 cores, so
only ratios count: the release labeled 60,000 rows per CPU second here, and 91,000 to 123,000 elsewhere. Both ran at the same time.

| | Release | Now | Ratio |
|---|---|---|---|
| 1,400,000 rows, first night | 13.0 | 12.7 | 1.0 |
| With `--compare-with` | 23.8, 22.4, 22.7 | 3.26, 3.18, 3.13 | 7.2 |
| The same if no center changed | as above | 0.68, 0.72, 0.71 | 32 |
| 140,000 rows, with `--compare-with` | 2.35, 2.22, 2.49 | 0.55, 0.50, 0.75 | 4.3 |
| `export-labels` of 1,400,000 rows, now with `partition` | 0.36 | 0.53 | 0.7 |

The exported labels and distances equal the release's bit for bit. A real warm job on the large input changed 47 centers, and
took 1.64 s against 18.7 s, before the first option below. The target of 10 times at 388 centers is missed.

| Option | Result |
|---|---|
| Skip a row that is under half as far from its center as every changed center is | 4.5, 4.7 to 3.5, 3.6 s. Kept |
| The earlier label as a hint for the full search | 2.7, 2.9 s against 2.7, 2.9 s. The neighbor lists take 5% and save as much. Dropped |
| Batches of 4,096 or 32,768 rows instead of 8,192 | Within the noise |
| A lower bound on the other centers' cost, stored per row | Not built. It would spare most full searches of old rows, but depends on the earlier nights, so it needs a file of its own |

On one thread, the search kernels take about 55% of the time, and reading, copying and checking the rows 17%. With four threads under
this load, idle workers spun for up to a fifth. The small input is dominated by building the indexes of all centers.
