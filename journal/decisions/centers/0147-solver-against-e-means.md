# The solver against e-means, and annealing on large problems

All figures are from 4 pinned cores of a shared Zen 5 host, at a load average of 13 to 50.

## FAISS 1.16.1

640,000 x 256 `nightly` rows and k = 5,000, unweighted because e-means takes no weights. FAISS used AVX-512 and OpenMP
OpenBLAS; other block sizes than its default were no faster. Our time includes reading the file. Costs are relative to the
planted centers', on these rows and on 100,000 others. The first two lines are three alternating runs with different seeds.

| Solver | Wall time, s | CPU time, s | Cost | Held-out cost |
|---|---|---|---|---|
| `coreset solve` | 8.7 (8.0 to 9.5) | 28.4 (27.7 to 30.1) | 0.9008 to 0.9026 | 0.9220 to 0.9243 |
| e-means, quality batches, 5 epochs | 20.7 (20.5 to 24.4) | 82.5 (81.0 to 97.2) | 0.9041 to 0.9045 | 0.9259 to 0.9261 |
| The same, 15 epochs | 61.0 | 240.7 | 0.9007 | 0.9220 |
| e-means, defaults | 20.4 | 76.4 | 0.9424 | 0.9677 |
| SuperKMeans, 10 iterations | 60.2 | 211.5 | 1.1129 | 1.1351 |

The lead holds for 128 rows per center and a large k. With thousands of rows per center, e-means is 1.8 to 3.9 times as
fast: its five passes suffice, while the solver runs its whole schedule on all rows. Solving a subsample first is untried.

## Annealing

[Growth and annealing](0135-growth-and-annealing.md) more than doubled the time of `coreset solve` on large inputs.
Annealing cancels a row's attraction of its own center, which is weak in a large cluster: it gained at most 0.15% at 3,900
to 10,000 rows per center. Above 65,536 rows and 1,000 per center the solver now skips it, tests the separation on a
subsample, and drops grown centers unless one iteration brings them within 0.1% of the best cost.

CPU seconds of single runs, with the cost relative to the first column's. The last four inputs have 500,000 rows and k = 100.

| Input | Without either step | With both | Now |
|---|---|---|---|
| 300,000 x 50, k = 30, overlapping | 2.4 | 5.9 (1.0000) | 3.2 (1.0000) |
| 1M x 100, k = 256, unclustered | 16.8 | 34.8 (0.9993) | 19.6 (1.0000) |
| 2M x 128, k = 200, separated | 10.6 | 14.8 (1.0000) | 15.1 (1.0000) |
| 8 one-hot fields | 6.2 | 13.0 (0.9839) | 8.9 (0.9873) |
| 16 rotated fields | 8.1 | 17.6 (0.9957) | 10.9 (0.9968) |
| Sums of 8 tokens | 5.2 | 11.5 (0.9990) | 5.9 (1.0000) |
| Missing-value codes | 4.7 | 11.6 (0.9993) | 5.6 (1.0000) |

The last two columns also include the boundary moves, which assign all rows again. In medians of three later runs, the first
three inputs took 1.31, 1.36 and 1.29 times the CPU time of the solver without any of these steps.

A clustering job gives the solver at most 512 rows per center or 32,768 rows, so it keeps both steps, for 0.3 to 1.2 CPU
seconds on these inputs. We rejected a condition on the gain there: on its sample, unclustered data gains 0.7%, which is more
than the token sums that need the steps (0.5%).

The repulsion now visits rows in storage order instead of by cluster, where it took a fifth of the profile. That left the
centers identical; its gain was not measured separately.
