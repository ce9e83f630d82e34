# Warm centers stayed in optima far above a cold job's

**Found by** a benchmark run ([0340](../../decisions/centers/0340-convergence-checks.md)), and by an independent search with chains of warm starts.

| Change between two nights | Warm cost over cold cost |
|---|---|
| 140 weak topics replace one Gaussian; d = 256 | 1.026 |
| 8 of 32 constant columns begin to vary; k = 200 | 1.17 |
| The weaker of two one-hot fields overtakes the other; k = 150 | 1.56 |

**Cause.** No move of one center leaves a plateau or a fixed point of Lloyd's iteration. A cold solution was compared only up to k = 128 or
after many changes, and on a sample that is too small to show weak topics. The trial in which all centers converged ran only past fitted
thresholds, and cannot leave a fixed point.

**Fix.** Every warm job on changed rows solves and refines a cold solution too, and takes it if it costs 0.4% less on the reservoirs, beyond its
overfit. Trials, provisional centers and their thresholds are gone. A comparison on triggers was tried first, and missed a slow change up to 1.058.

Overfit is larger in fewer dimensions. For one Gaussian and k = 200, the gain in percent of a cold solution over one that was fitted to other rows:

| d | 3 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|
| On its reservoir | 1.50 | 1.37 | 1.57 | 1.33 | 1.02 |
| On fresh rows | 0.31 | −0.19 | −0.02 | −0.01 | −0.01 |

Without that allowance, such data would lose all labels as the window slides. [Centers](../../../docs/centers.md#warm-start) lists its three bounds, which are fitted.
Held-out rows cannot replace them, because the warm centers were fitted to most of tonight's reservoir.

The two solutions share the refinement's byte limit, since a larger one passes the 900 MB cap of the budget at k = 5,000. A warm one on a
plateau could leave the cold one no round, so it stops after an eighth of the limit, which can only favor the cold one.

**Tests.** `test_warm_job_costs_as_little_as_a_cold_job`, `NewTopicsTest`, `WarmStartTest.ColdSolutionThatOnlyOverfitsTheReservoirLoses`.

With every row replaced, d = 8 to 32 and growing columns, 18 warm jobs cost at most 1.0033 times a cold one. Ten kept their start although it seemed 1.0 to 1.8%
worse on the reservoirs.

**Cost.** A warm job adds a cold job's solve and refine steps. On 3 million `nightly` rows with k = 5,000, it took 138 instead of 63 CPU seconds, including
[0683](0683-groups-shared-by-two-clusters.md), and changed 0.06% of the labels. Its bytes did not grow, and its peak memory was within 5% of a cold job's.
 The budget grows only above k·d = 1.3 million, by at most 1.5·k·d + 19·k bytes per region.
