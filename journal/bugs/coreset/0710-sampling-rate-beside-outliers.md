# The coreset broke ε beside outliers

Amends 0310, finding 2. Errors are in units of ε = 0.05.

**Found by** an independent accuracy search. The data has two categorical fields, and 40·k isotropic outliers with 42% of the cost.
Ascents from one field's vectors, which abandon the outliers, passed both ε and the job's `estimated_error`.

**Cause.** Rows that are sampled with certainty add no variance, so the plan lowered the other rows' rate to 0.6 of the ordinary one.
Centers that abandon the outliers see only that rate, and the estimate ignored them.

**Fix.** The plan and the estimate share one formula, which now takes the larger of the variance and the cost u that one sample
stands for. The fraction 0.6 is deleted. f gained 1/√K at η = 0 for the variance between samples, and sampling's share of ε fell from
0.85 to 0.84. A lower share would pass the cap of 900 MB on the published budget. The reservoir is unchanged.

| Rows × d, k, steps | Error: before, after | Estimate: before, after | Rows per center: before, after |
|---|---|---|---|
| 100,000 × 256, 32, 20 | **1.04**, 0.78 | 0.97, 0.96 | 281, 468 |
| 600,000 × 256, 200, 25 | **1.08**, 0.82 | 0.99, 0.98 | 279, 422 |

Afterwards, 2 million × 96 such rows with k = 1,000 gave 0.69 in 15 steps, and `dominant_outliers` 0.56 in 400. k = 5,000 was not searched.

**Cost.** At k = 5,000 on 100 million rows and 32 sites, `nightly` has 1,862,281 coreset rows and sends 147 MB between regions, and
`embeddings` 2,999,124 and 254 MB. The earlier figures, on 800 sites, were 1,218,942 and 100 MB, and 2,927,260 and 250 MB. The caps are 180 and 270 MB.

**Tests.** `test_centers_that_abandon_the_outliers_stay_within_the_estimated_error` and
`ErrorBudgetTest.CostInCertainRowsDoesNotLowerTheEstimate`.
