# The solver at large k

## Problem

At k = 8,192 and d = 1,024 a cold start took 355 CPU seconds on `embeddings` and 262 on `nightly`, and two thirds of that grew with k².
The unit here is a **pass**: a search of 32·k rows against all k centers. The rows are int8 behind a `RowDecoder`, 32 per center for the
search and 88 for the last stage, plus all outliers. Costs are relative to the planted centers' on 50,000 other rows, with a standard
error of 0.0006 to 0.0011; runs on the same rows differ by 0.0002 to 0.0005. Times are from an Emerald Rapids host at a load average of 50 to 130.

| Passes at k = 8,192 | `embeddings` | `nightly` |
|---|---|---|
| Seeding | 2.0 | 2.3 |
| First assignment of both stages | 3.8 | 4.0 |
| All rows against the centers that moved far | 8.9 | 5.4 |
| Rotating share, and rows whose center moved far and whose cost rose at all | 7.9 | 6.3 |
| Full searches after half of the centers moved far | 2.0 | 0 |
| Merge partners, from a search of all means | 0.6 | 1.0 |

Seeding's sequential selection took 0.05% of the time, and the index builds 3 to 5%.

## Changes

To imitate k = 65,536 at k = 2,048, the rotating share was cut from 256 to 8 centers per row.

| Change | Effect by itself |
|---|---|
| No comparison of all rows with the far centers | k = 2,048: 24.6 to 14.0 and 18.6 to 10.5 passes, at 0.9583 to 0.9578 and 0.9464 to 0.9462. A full search in every iteration gives 0.9572 and 0.9464 |
| A row is searched again only if its cost rose by 3% | With 2% and 5%: 15.3 to 13.2 and 11.4 passes on `embeddings`, for +0.07% and +0.11% |
| Merge partners are the alternatives of a cluster's most central row | No index of the means, and 0.6 to 1 pass less |
| A split is a float32 direction | 0.5 instead of 2 float64 matrices of k·d |
| The rough search from k·d = 2²³ on | `embeddings` at k = 8,192: cold 121 to 95 s for +0.05%, warm 13.2 to 8.4 s. On `nightly` and in most seeding rounds its sample rejects it |
| The rough search passes rows above 4 times the median cost to the strict one | Without that, 200 distant rows outside the subspace, among 80,000, missed their own centers: the sample held none |
| Perturbation measures its first gain from where annealing ended | Annealing ends 0.4% above the best cost on `nightly`. One run in six stopped after recovering that, 0.15 to 0.5% higher |
| Growth needs two successful trials | Up to 3 of 12 single trials succeeded by chance on `nightly`, and growth more than doubles the time |
| The index is built beside the candidate comparison, the trial runs beside annealing, and small searches have blocks of one tile | Critical path on 32 threads in a model, k = 5,000: 1.03 to 0.86 s and 1.49 to 1.09 s |

## Rejected

| Option | Result |
|---|---|
| No search of rows that lost their center | +0.27% and +0.64% |
| No full search after half of the centers moved far | 2 passes less, but +0.05% on `embeddings` at k = 5,000 |
| No annealing above k = 512 | +0.07% on `embeddings` after refinement, in the same time, because perturbation runs longer |
| No perturbation | +0.25 to 0.8% on `nightly` |
| Seeding on 8 rows per center | 1.5 passes less, for up to +0.15% |
| The rough search at k = 5,000 and d = 256 | 15% less time, for +0.03 to 0.08% |
| Up to 16 or 64 split trials in expensive clusters | -0.05% at d = 256, but up to +1.2% at d = 1,024 |
| Comparing the grown centers with the annealed seeded ones | +1.9% on 16 rotated fields: annealing overfits, and wins |

## Result

| Data | CPU s before | After | Cost before | After |
|---|---|---|---|---|
| `embeddings`, k = 5,000, d = 256 | 35 | 18 | 0.9184 to 0.9186 | 0.9186 |
| `nightly`, the same | 38 | 23 | 0.9187 to 0.9197 | 0.9189 to 0.9192 |
| `embeddings`, k = 8,192, d = 1,024, VNNI | 355 | 105 | 0.9497 | 0.9511 |
| `nightly`, the same | 262 | 153 | 0.9335 | 0.9336 |

The times include a faster `CenterIndex`, and the first two lines AMX. On 18 other kinds of data with k = 576 to 3,000, the first four changes
moved the held-out cost by -0.14 to +0.40%, and by +0.08% on average. With 12 centers per row at k = 3,000, which imitates k = 65,536,
2·k separated clusters lose 0.4%, `outlier_site` 0.25%, image patches 0.2%, and six other kinds nothing.

| `embeddings`, d = 1,024, VNNI | Cold, CPU s | Passes | Warm, CPU s | Cost | Peak memory without the rows, in float64 matrices of k·d |
|---|---|---|---|---|---|
| k = 8,192 | 105 | 13.9 | 8 | 0.9511 | 8.3 |
| 16,384 | 268 | 12.1 | 22 | 0.9450 | 7.9 |
| 32,768 | 816 | 11.6 | 72 | 0.9424 | 7.7 |

`nightly` at k = 16,384 takes 354 and 33 CPU seconds, for a cost of 0.9300.

An idle AMD EPYC host with 32 virtual cores gave identical costs. It was about half as fast per thread; its instruction set was not recorded.

| Data | Wall s, 8 and 32 threads | CPU s, 8 and 32 threads | Speedup | Cost |
|---|---|---|---|---|
| `embeddings`, k = 5,000, d = 256, medians of 9 | 3.8, 1.8 | 30, 52 | 2.1 | |
| `nightly`, the same | 4.4, 2.3 | 35, 71 | 1.9 | |
| `embeddings`, k = 16,384, d = 1,024 | 69, 30 | 519, 767 | 2.3 | 0.9450 |
| `nightly`, the same | 88, 55 | 609, 981 | 1.6 | 0.9300 |
| `embeddings`, k = 65,536, d = 1,024 | 333 on 32 | 9,717; warm 764 | | 0.9364 |
| `nightly`, the same | 268 on 32 | 6,775; warm 1,155 | | 0.8952 |

The target of 3 is missed. At k = 5,000 the 32 threads are occupied for over 90% of the time, but use 1.7 to 2 times the CPU seconds: shared physical
cores, memory bandwidth and spinning were not separated. On `nightly` at k = 16,384 only 18 are occupied. At k = 65,536, seeding takes 42 to 45% of the CPU time,
the peak memory is 9 to 10.5 matrices, and a warm start after the cold one on `nightly` still relocates 976 centers, for 0.06%.

## FAISS 1.16.1

The figures are in `docs/performance.md` at commit `f3fa229`. Its e-means with an inverted file, `EmeansShardedCentroidsIVF`, needs CUDA. So the measured variant is the C++
`Emeans` with its assignment replaced in the same way: 256 lists trained once and rebuilt for every batch, and one float32 product per list.
Our solver ran on a prefix of the same rows, to reach each cost of e-means.

## Open

- A warm start is two passes, however little has changed. Only labels stored with the coreset would avoid them.
- A cluster splits once per round. On `nightly`, a few clusters near the origin hold thousands of outliers and the rows of small planted clusters,
  so relocation takes 12 rounds and perturbation 12 to 18 more.
- The last stage searches the first stage's rows again, which is one pass.
