# A cheaper cold solver

## Problem

On a job-like sample of `nightly` rows (k = 5,000, d = 256; 160,000 rows for the search, 500,000 for the last stage) the solver ran
372 iterations in 106 CPU seconds. All times here are from a Zen 4 host at a load average of 25 to 180 on 32 virtual cores, which
inflates them, and single runs differ by 15%. Costs are those of a larger population after two Lloyd iterations, relative to the old solver's.

| Stage | CPU s |
|---|---|
| Seeding and relocation | 16 |
| Growth and its relocation, which ended no more than 0.4% below the seeded solution | about 60 |
| Annealing | 12 |
| Perturbation and boundary moves | 10 |
| Last stage | 8 |

| Roofline, one core | Bound | Measured before |
|---|---|---|
| Search of 160,000 rows: 2·10¹¹ int8 products at 64 per cycle and 3.5 GHz | 0.9 s | 1.0 to 1.2 s |
| Iteration without a search: two passes over 164 MB at 10 GB/s, and 8 distances of 15 ns per row | 0.05 s | 0.3 to 0.6 s |

So the kernel is near its bound, and the waste is in the number of searches and iterations.

## Ablation of the old stages

16 kinds of data, k = 100 to 2,000, two seeds; 85 CPU seconds in all.

| Without | CPU s | Mean cost | Worst |
|---|---|---|---|
| Growth | 56 | -0.01% | +0.09% |
| Annealing | 81 | +0.01% | +0.12%, 16 rotated fields |
| Perturbation | 68 | +0.08% | +0.52%, d = 2 |
| Boundary moves | 85 | +0.03% | +0.43%, equidistant clusters |
| Last stage | 81 | +0.11% | +1.22%, a manifold |
| Growth, annealing and perturbation | 21 | +1.20% | +5.7%, fields and outliers |

The first line suggested deleting growth, which was wrong. Perturbation replaces it on most hierarchies, but not where k is the size of a
grid: 16 rotated fields at k = 64 lost 3.9%, and 8 fields at k = 1,000 lose 6.5%. No stage could be deleted.

## Changes

| Change | Gain by itself |
|---|---|
| Above k = 512, growth runs only if it beats seeding by 0.6% with 64 centers | 106 to 63 CPU s, for a trial of 0.9 s |
| A far center is compared only with the rows that have its cluster among their candidates, and with all rows once 1,024 have accumulated | An iteration after relocations: 0.36 to 0.22 s, but 0.46 s in about one round of four |
| The repeated searches cover 256 instead of 512 centers per row, and second costs are kept | An iteration without relocations: 0.28 to about 0.2 s |
| Perturbation ends at a gain of 5% of k / rows, the centers' sampling error | 48 to 34 CPU s for +0.07%, measured with a fixed 0.2% |
| Parallel median, copy of the best centers and grouping; the index is built beside the cluster statistics; four times the search blocks | Serial time 0.6 to 0.45 s, from the first three |

The trial's gain was 1.1 to 4% on seven hierarchies (0.8% once), and at most 0.5% on the kinds that growth does not help. A trial with 256 centers also found
nothing on 16 fields of 16 categories, where growth gains 0.46% at k = 256. That is why growth is unconditional up to k = 512.

## Rejected

| Option | Result |
|---|---|
| Never comparing all rows with the far centers | Relocation ended 1% higher on the sample. Outliers are nearly equidistant from all centers, so their candidates do not predict which new center attracts them |
| 128 centers per row | 5% less CPU, but up to +0.07% on three kinds |
| 10 annealing iterations, and 6 instead of 18 at the top of the growth | +0.03 to +0.16% on most unseparated kinds, and +0.42% on one hierarchy |
| One iteration per relocation round | 8% less CPU, +0.07% on average and +0.64% at d = 2 |
| Four rounds per perturbation, and 6 annealing iterations | 34 to 25 CPU s, +0.22% |
| One threshold for relocation and perturbation | Rounds of the last stage down to 0.05% gain 0.19% for 6 CPU s, as much as perturbation does. But every large `coreset solve` would pay for them |

## Result

| Data | CPU s before | After | Cost |
|---|---|---|---|
| `nightly`, k = 5,000 (81 iterations) | 107 | 36 to 42 | +0.03% |
| `embeddings`, k = 3,000, d = 128 | 25 | 10 | +0.06% |
| 16 other kinds or shapes with three new seeds, k = 150 to 1,000 | 80 | 68 | +0.02% on average |
| Of those: image patches, k = 700 | 11.5 | 5.5 | -0.02% |
| Weak topics, k = 800 | 9.2 | 4.9 | +0.01% |
| Fashion-MNIST, k = 200 | 9.3 | 10.7 | 0.00% |
| 8 and 16 rotated fields, k = 1,000 and 600 | 18 | 18 | -0.05%, -0.03% |
| 4 one-hot fields, k = 576 | 6.9 | 5.5 | +0.12% |
| Heavy tails, k = 800 | 4.6 | 3.2 | +0.27% |

An earlier run on those 16, with other seeds, led to 256 instead of 128 centers per row. The loss on heavy tails is systematic: growth gains 0.3% there, which
the trial does not show. Separated data, hierarchies and k up to 512 take about as long as before.

`nightly` rows take 23 CPU seconds at k = 3,000, and 477 at k = 30,000 with ten times the rows: 21 times as many.

## Open

- The load allowed no measurement of scaling. A model that times each parallel loop on one thread gave 2.3 for 32 threads over 8, before the last two changes.
  `bench/solver --threads 8 32` measures it, including a serial read of the input.
- Seven to nine searches of the search sample remain proportional to k²: two in seeding, one at the start and three in the last stage, and one to three for far centers.
- The sample is float32. The tracker and the moments read a `RowView`, but seeding, relocation and boundary moves still read a matrix.
