# Data that misleads per-cell sample sizes and quantizers

## Problem

Sample size and quantizer step follow each anchor cell's spectrum, and are coarsest for isotropic cells. The existing kinds
of data were nearly all Gaussian inside a cluster, so none could contradict that rule.

## What was tried

On commit `f27d7f7`, at ε = 0.05, 200,000 × 256 and k = 48, with only 10 gradient steps:

| Data | Result |
|---|---|
| Clusters in their own subspaces of rank 2 to 128, with 2 or 16 centers each | 2.7 to 3.7% |
| A structured minority of 1% or 20% among isotropic rows | 2.4% and 3.5% |
| 2k, 10k and 50k distinct rows | 0.1%, 1.8% and 4.0% |
| 4, 32 and 256 tight clusters inside each cluster | 4.8%, 4.1% and 3.1% |
| 1.25k, 2k, 4k and 16k equidistant tight clusters | 1.8%, 4.3%, **5.4%** and 4.0% |
| One noisy one-hot field | **6.9%**; at k = 24, **8.9%** on the job's own centers, and the job reported done |
| Eight one-hot fields | **The job failed its check**, with probe errors of 6 to 7% |
| Clusters 0.5, 1 and 3 float32 units wide | **The job failed its check**, with probe errors of 3 to 20% |
| `coreset generate` data at ε = 0.01 (3,000,000 × 32, k = 24, 60 steps) | **1.03%** |

Low-rank subspaces were the first suspects, and held. Equidistant clusters were designed from the algorithm's description:
the optimum merges most of them into one cell that looks isotropic, and an equally good solution puts its centers on other
clusters, where the true cost is nearly zero and the quantization error is not. One-hot rows were added only for coverage,
and found the worst defect: an error that the job's own check could not see, because it compares with the reservoirs.

Commits `113d9c6` and `450dd33` fixed the bold entries; `tests/test_accuracy.py` keeps them as regression tests.

The equidistant kinds also put the centers 1 to 3% above the baseline. That is a local optimum of the solver, not an error
of the coreset.

## A wrong test

The narrow clusters first had arbitrary means. Centers are exported as float32, and rounding adds 1/12 of a squared unit
per coordinate: up to 25% of the cost against a float64 baseline, for any algorithm. The means are now integers.

## Cost of the baseline

Greedy k-means++ converted and shifted every row at every step. It now keeps the shifted rows, with their norms as an extra
column, so that a step is one matrix product. At k = 5,000 on 20,000,000 × 36, a Lloyd pass takes 95 core-seconds, which
is why that case has one baseline run and a short ascent.

## After the fixes

A single rank-8 Gaussian in 256 dimensions (k = 24) gave 4.75% after 30 steps and 5.11% after 200, against 3.9% for a
shorter search on an 8-dimensional Gaussian with as many coreset rows. So low-rank data was a valid suspect after all, and
10 steps had been too few to show it. Commit `7de07d0` lowered it to 4.64%. The solver's merge moves took the equidistant
kinds' centers from 1.011 to 1.029 times the baseline to 0.982 to 0.999.
