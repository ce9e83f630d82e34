# A cheaper cold solver for nightly jobs

## Problem

Every nightly job now solves from scratch, and that was the largest item of an ordinary night. The inputs here are the solver's own,
recorded at the coordinator: k = 5,000 and d = 256, with 227,000 and then 531,000 rows on `nightly`, and 164,000 and 488,000 on
`embeddings`. The host is a Zen 4 guest with 32 virtual cores at a load average of 100 to 500, so single times differ by 15%.
Costs are those of held-out rows, relative to the old solver's. One seed's cost varies by 0.03% on these two.

| `nightly`, one thread, 84 iterations | CPU s | Measured | Roofline at 3.3 GHz |
|---|---|---|---|
| Comparing each row with its 8 candidates | 9.9 | 530 ns a row | 80 ns, from L2 |
| Searches within iterations | 7.3 | 6 µs a row | 2.1 µs for the scan and the projection |
| Relocation estimates | 6.7 | 1 µs a row | About 0.12 µs |
| Seeding | 4.5 | 6 ps a product | 4.7 ps |
| First search of both stages | 3.6 | 4.6 µs a row | As above |
| Means | 2.7 | 130 ns a row | Only the rows that changed |
| The growth trial, and the indexes | 2.3 | | |

The int8 scans run at 6 to 7 ps a product, so searches can only become fewer. The rest waited for memory.

## Changes

| Change | Gain by itself |
|---|---|
| Distances, products and weighted sums of several rows per call, in the same summation order | Bit-identical. With the next two lines, about 0.8 of the time |
| Above k = 512, rows are renumbered by a depth-first order of their clusters, and estimates follow that order | Candidate comparison 4.7 to 3.3 s in 36 iterations. It takes 12 bytes a row |
| A mean is updated from the rows that came and went, unless those are half of the cluster, or the cluster became much tighter | 28 to 15 ms an iteration |
| Above k = 512, no annealing unless centers are grown | `nightly` from 81 to 49 iterations in the first stage. +0.01% on both workloads, and -0.03% on 21 inputs |
| Instead, the first iteration of each round has a repulsion of 2 | -0.12% on both workloads, at no further iteration |
| That gain is spent: a round has stalled below 0.2 of k / rows, and a perturbation below 0.4 | About 32 iterations. With 0.3, both workloads repeated the perturbation, for 10 to 15% more time and -0.06% |
| From k = 2,048 on, seeding draws 1.5 candidates per center, and its first round adds k / 32 centers | 9 instead of 15 rounds, and 7,500 instead of 10,000 candidates |
| The principal subspace is found in blocks of 6 rows | 16 tasks instead of 4; not timed |

## Rejected

| Option | Result |
|---|---|
| Sorting the rows' values, and not only their indexes | 5% of the iterations' time, for a second copy |
| Bounds on each candidate's distance | They would skip 40% of the moved candidates on `nightly`, but under 20% in most iterations on `embeddings`, for 24 bytes a row. Not built |
| Hints in the repeated searches | Twice as fast on `nightly`, but 19% of the second centers are wrong. 13% faster on `embeddings` |
| 128 centers per row, and a row lost at a rise of 6% | Up to 10% less time, +0.1% |
| One iteration per perturbation round | +0.03% on average, and +0.35% at d = 2 |
| Seeding on 12 rows per center, or with one candidate per center | +0.6% and +0.9% on equidistant clusters at k = 600 |
| 1.5 candidates and the large first round at every k | +0.2% on equidistant clusters at k = 600 and 1,000, though not at 2,100. It also changed the starts on a summary, and failed two tests |

## Result

Three alternating pairs of runs with new seeds:

| Data, threads | CPU s before | After | Wall s before | After |
|---|---|---|---|---|
| `nightly`, 32 | 62 to 69 | 31 to 32 | 3.4 to 5.2 | 1.8 to 2.1 |
| `nightly`, 8 | 49 to 53 | 23 to 24 | 7.7 to 10.8 | 3.8 to 3.9 |
| `embeddings`, 32 | 48 to 49 | 27 to 36 | 2.8 to 4.2 | 2.3 to 2.6 |
| `embeddings`, 8 | 36 to 38 | 21 to 26 | 5.4 to 6.3 | 3.5 to 4.3 |

With three seeds that were not used for tuning the repulsion, the cost is -0.02% on `nightly` and -0.08% on `embeddings`. Over those and 30 other inputs
with k = 576 to 3,000, it is -0.01% on average, in 0.73 of the time. The highest are +0.39% on four one-hot fields, whose seeds differ by
0.5%, and +0.11% on unequal radii. On 16 rotated fields at k = 600 the growth trial fails for three seeds in eight, as before, and those
runs now end 0.25% higher. Nine inputs with k = 50 to 400 take 0.67 to 1.06 of the time.

The gain is much smaller on the input of `bench/solver --rows 530000`, which has float32 `nightly` rows without outliers, and random weights.
On an idle host, the medians of three alternating runs, with reading the input, fell from 3.68 to 3.03 s on 8 threads (27.6 to 22.5 CPU s),
and from 1.90 to 1.71 s on 32 (50.9 to 44.5 CPU s). That run was not profiled, and the recorded inputs were not timed on an idle host.

## Open

- Searches are now over half of the time. The last stage still searches the first stage's rows again, which is 5%.
- An iteration has about 25 parallel loops, seven of them in each search. Under load, 32 threads use 1.4 times the CPU seconds of 8.
  In a model that times each loop on one thread, a third of the time on 32 threads is serial or unbalanced, in parts of at most 4%.
- About one run in three on `embeddings` repeats the perturbation, which takes a quarter longer.
- A projection in int16 would save about 6% of a search, but needs a tighter bound on the remainder's error.
