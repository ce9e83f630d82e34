# Sizes before the last move

## Problem

`cluster_sizes` came from refinement's last round, which then moved the centers. A warm solution ended once its moves gained at most 0.2% of the cost, which can be
half of one cluster's cost. With k = 200, d = 64 and a tenth of the overlapping topics moving, the worst size was 19 to 51% off on five of ten nights (7% root mean square at worst).
Cold jobs on the same rows were at most 11% off (2.4%), which is the reservoirs' sampling error.

## Options

| Option | Result |
|---|---|
| A further round after any move | At k = 1,000, `embeddings` moves a center on five of eight nights without drift, and `nightly` on all. Not built |
| Correct the sizes on the solver's sample | 64 rows per center give errors of 7% where 30% of the rows change, and the centers were fitted to them. Not built |
| Defer moves up to 0.2% | No further rounds, but a fifth of the 1% that the centers may lose. Not built |
| **Defer moves up to 0.05%, and otherwise measure them in a further round** | Kept |

Without drift, those moves gain 0.002% a night. A cluster of at most 32 sampled rows moves at once and counts as before: `nightly`'s outliers gain up to 0.07% on every night.

## Result

On that chain the worst size is 8% off (2.5%) on every night. Seven of its nights take one or two rounds more, and the cost over a cold job's is 0.9995, as before.
Twelve stationary nights at k = 400 take one round each. `recluster` and fits in memory share the rule.

The test is `RefinementTest.WeightsOfAWarmSolutionAreThoseOfItsCentersAndOnlyLargeMovesTakeFurtherRounds`.
