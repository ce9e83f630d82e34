# Exact passes for the accuracy checks

## Problem

An ascent is 200 passes over all rows, and a baseline run is 5,000 seeding steps and 25 passes. In NumPy, one pass over
20M x 36 rows with 5,000 centers took 95 core-seconds, so no coreset had been attacked above k = 500, and the only baseline
at k = 5,000 was seeded on a sample.

## Decision

Only the two inner loops moved to C++ (`bench/native`); the search and the seeding logic still stand once, in Python.

- An 8-bit product gives a lower bound on each distance, with the worst-case rounding error as its margin. Distances that
  it does not rule out are computed in float64, so a pass is exact, and the index refers to the rows instead of copying them.
- Greedy k-means++ draws up to 512 proposals from the costs of the last pass, and one pass lists the rows that each would
  improve. Rejection against the current costs restores the exact distribution of trials.

Per-row lists of candidate centers were not tried: in the first ten steps of an ascent the cost rose by 40%, so the
centers move too far for a list to stay valid.

## Measurements

CPU seconds on one core of a loaded Zen 5, so differences under 30% are noise.

| Rows x d, k | NumPy | float32 in C++ | 8-bit bounds | 8-bit bounds, AVX2 |
|---|---|---|---|---|
| Pass, unclustered 100,000 x 256, 24 | 0.051 | 0.026 | 0.038 | 0.067 |
| Pass, `nightly` 100,000 x 256, 500 | 0.49 | 0.19 | 0.13 | 0.28 |
| Pass, unclustered 200,000 x 32, 5,000 | | 0.55 | 0.32 | |
| Pass, unclustered 200,000 x 256, 5,000 | | 5.4 | 1.9 | |
| Seeding, `nightly` 100,000 x 256, 500 | 13.9 | 2.6 | 1.6 | 3.7 |

The 8-bit version was at first no faster than float32 at d = 32: GCC 15 copied and spilled the accumulators around the
`vpdpbusd` intrinsic. One line of inline assembly gave 1.5 to 1.8x.

The search is as strong as before. Errors in percent of a 200-step ascent on the same coresets, downward / upward:

| Data, 200,000 rows | NumPy passes | C++ passes | C++ passes, `anneal` |
|---|---|---|---|
| `unclustered`, d = 32, k = 24 | −3.89 / 3.69 | −3.87 / 3.73 | −3.93 / 3.78 |
| `rank_8_split_16`, d = 64, k = 48 | −2.98 / 4.74 | −2.96 / 4.71 | −2.92 / 4.72 |
| `nightly`, d = 64, k = 50 | −2.00 / 1.98 | −1.98 / 1.99 | −2.27 / 2.40 |
