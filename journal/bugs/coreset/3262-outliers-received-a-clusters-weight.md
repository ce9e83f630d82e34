# A few outliers received a whole cluster's weight

**Found by** the checks of [3200](../../decisions/testing/3200-whole-nights-at-full-size.md): the coreset's cost on the job's centers was 1.1% too low on nights with an inherited plan, and 0.1% on the others.

**Cause.** A job that inherits its calibration keeps the ordinary rows in their earlier clusters. If the solver relocates a center from a few outliers to ordinary rows, those outliers stay under its index.
Calibration then gives them the new cluster's weight, with their own variance, and the common scale shrinks all rows until the total cost matches. The job's own centers hardly show this; centers on those rows do.
The drift counted the cluster's cost before and after the move, but not the product of the new weight and the old variance. The check of the shifts skips relocated centers.

**Size.** Nothing bounded that product. With 144,000 rows, k = 20 and ε = 0.05, 11 outliers remained of a group whose center moved to 36,000 rows:

| Seed of the data | Error on the job's centers | With centers on the two heaviest rows | The latter, after the fix |
|---|---|---|---|
| 0 | −0.43% | −19.5% | +0.09% |
| 1 | −0.01% | −7.3% | +0.10% |

At 30 billion rows, one cluster went from 4 rows to 632,320 on the first inherited night. That fits this cause, but the coresets were not kept, so it is not proven for that run.

**Wrong guesses.** Approximate labels of outliers, and stale centers of the outliers' clusters. Nights of `nightly` with 4 to 60 million rows, k = 100 to 1,000 and up to 40 outliers per center
all matched their estimated cost to 0.01%.

**Fix.** For a cluster with less than half of its target weight, the drift is at least that weight times the variance of its rows. Above ε/8 of the cost, the job labels all rows again, as for any other drift. Only such nights' results change.

**Tests.** `PartitionDriftTest.DriftCountsTheScatterOfOutliersThatReceiveAnotherClustersWeight` and `test_coreset_holds_epsilon_if_the_center_of_a_few_outliers_is_relocated_to_many_rows`.
