# Refinement to convergence, and the solver's schedules

**Problem.** On 200 weak topics the centers cost 1.024 times the reference, because refinement stopped after 8 rounds or at the
first small gain. Figures are from the solver and refinement in one process, on 1,400 unit rows per center with d = 256, for one
seed. Costs are on fresh rows, over one run of greedy k-means++ and 25 Lloyd iterations on 4,000 rows per center.

## Momentum

Cost and rounds for 200 topics, stopping when reassignments gain 2·10⁻⁵:

| Step factor, momentum | Topics with 3.5% of the variance | With 4.2% |
|---|---|---|
| 1.6, 0 | 1.0025, 23 | 0.9988, 54 |
| 1.6, 0.5 | 1.0008, 41 | 0.9981, 44 |
| 2, 0.75 | 0.9927, 79 | 0.9977, 56 |

We took 1.7 and 0.6, and stop at 3·10⁻⁴. The criterion is the gain of the rows that change their cluster, which the relays measure
exactly. The gain of moving the centers includes the quantization errors.

| Data | Rounds | Bytes per region and center value | Cost after 2 rounds | Final cost |
|---|---|---|---|---|
| 200 topics, 5% | 16 | 8.8 | 1.0101 | 1.0001 |
| 200 topics, 3.8% | 33 | 18.1 | 1.0071 | 0.9981 |
| 1,000 topics, 5.5% | 23 | 12.5 | 1.0083 | 1.0059 |
| Embeddings, k = 200 | 6 | 3.3 | 0.9942 | 0.9935 |
| Embeddings, k = 1,000 | 13 | 6.3 | 0.9997 | 0.9961 |

We hoped to stop early on embeddings, but at k = 1,000 their first gains are as large as those of weak topics.

## Schedules

The eight schedules are now sequences of five moves. The search runs on a sample, and larger samples get relocations only.

- At k = 5,000, relocations that appear to lose gained 0.05 to 0.09% for 4 to 5 CPU seconds, so they stop at k = 2,048.
- On one-hot fields, 1 seed of 24 ended 0.6% above the others, as in the release. Later steps cannot repair the first levels
  of the growth, so those now take three times the iterations.

CPU seconds of single runs on a loaded host:

| Rows x d, k | Release | Now | Cost over the release's |
|---|---|---|---|
| 640,000 x 256 `nightly`, 5,000 | 34.8 | 18.3 | 1.0001 |
| 640,000 x 256 `embeddings`, 5,000 | 45.3 | 14.8 | 1.0033 |
| 300,000 x 50 overlapping, 30 | 4.3 | 1.2 | 1.0000 |
| 1M x 100 unclustered, 256 | 22.8 | 4.2 | 1.0016 |
| 2M x 128 separated, 200 | 11.9 | 2.6 | 1.0000 |

FAISS 1.16 was not available, so e-means was not run again. Journal 0147 has its times against the release.
