# Many centers missed the cost floor on tight groups

**Found by** an independent search, and by a review of the code for the limit of k = 2,048.

**Symptom.** Baskets of two products form about 1.5·k tight groups. Cold jobs cost 1.046 times the baseline at k = 2,100, and 1.041 at 5,000.

**Cause.** A group without a center lies between the clusters of its two products, and its rows divide between them. A split's estimate
saw one cluster's half of the gain. Above k = 2,048, the solver also skipped the perturbation, boundary moves, growth and annealing that
categorical fields need ([0202](../../decisions/faults/0202-thirty-billion-rows.md)).

**Fix.** A split's gain includes the rows that its new center attracts from neighboring clusters, in warm starts too. Every k gets all moves.

| Cost ratio, and the job's CPU seconds on a loaded host | k | Before | All moves | And neighbors' gains |
|---|---|---|---|---|
| Baskets, 200,000 × 80 | 2,100 | 1.046, 6 | 1.033, 16 | 0.994, 18 |
| Baskets, 600,000 × 124 | 5,000 | 1.041, 24 | | 0.998, 74 |
| Five one-hot fields, 500,000 × 94 | 5,000 | 0.993, 21 | 0.993, 29 | 0.992, 32 |
| Four noisy one-hot fields, 250,000 × 64 | 2,500 | 0.970, 10 | | 0.945, 18 |
| 7,500 tight clusters, 1,000,000 × 64 | 5,000 | 0.885, 21 | | 0.881, 37 |

One-hot fields did not miss the floor above k = 2,048 in these runs, but the moves are now the same on both sides of it.

**Test.** `SolverTest.GroupsThatTwoClustersShareGetCentersByTheirWeight`.

**Cost.** Above k = 2,048, the CPU time in the table. A cold job on 3 million `nightly` rows with k = 5,000 took 125 instead of 82 CPU seconds,
for centers that cost 0.2% less.
