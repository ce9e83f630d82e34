# The comparison chose by noise in few dimensions

**Found by** an independent test of accuracy.

**Symptom.** On lognormal values with k = 32, a warm job kept centers at 1.016 times a cold job's cost. On normal rows without drift and d = 1 to 4, the cold solution won on 4 to 25% of the nights, and 1 to 8% of the labels changed per night.

**Cause.** The table has the errors of two estimates of the cold solution's gain, against its gain on all rows, in percent of the cost. k is 32.

| Rows | Validation rows | All sampled rows | Spread of two cold solutions |
|---|---|---|---|
| Lognormal, d = 1, a sixth new | 0.0 ± 1.05 | 0.1 ± 0.25 | 0.16 |
| Normal, d = 1, all new | 0.0 ± 1.2 | 0.6 ± 0.4 | 0.18 |
| Normal, d = 2, all new | 0.6 ± 1.3 | 0.8 ± 0.3 | 0.42 |
| Normal, d = 4, all new | 0.5 ± 0.5 | 0.8 ± 0.2 | 0.21 |
| Normal, d = 16, a twelfth new each night | 0.0 ± 0.14 | 0.9 ± 0.4 | 0.15 |

So the main cause is the noise of 5,600 validation rows, and no threshold helps. A reservoir of at most 1 MiB adds a bias: it is sent whole, as certain rows, so the solver fits its validation rows too.

**Fix.** The gain on all sampled rows has a third of the noise, but includes the cold solution's overfit, less the warm one's. That difference rises as the warm centers' rows leave the window, and so does
the gain of moving them to their means: it is 3 to 9 times that gain. `compare_costs` subtracts six times the gain, for the share of the cost that is sampled, and weighs the two estimates by their variances.
Where the validation rows are precise, as at large k or d, they decide as before. No message changes.

With a factor of 5 on the whole cost, on 424 nights of other seeds, the root mean square error fell from between 0.45 and 1.6 to between 0.15 and 0.34 for d up to 8, and from about 0.2 to 0.18 at d = 16.
The sampled share was added after those runs. `docs/accuracy.md` has the results with it: the same chains, and new seeds for the lognormal rows. Patches of changing photographs stayed below 1.005 on 28 nights.

| Same rows and seeds | Before | After |
|---|---|---|
| Lognormal, 60 jobs: worst cost, and jobs above 1.01 | 1.026, 4 | 1.013, 2 |
| Changing shares at d = 2, 56 nights: the same | 1.0125, 1 | 1.009, 0 |
| No drift, 56 nights each at d = 1, 2 and 4: labels changed per night | 3.6%, 1.8%, 4.0% | 1.25%, 0.01%, 0.02% |

| Also considered | Result |
|---|---|
| An overfit from k, the row count and the standard error | It fitted chains in which the cold solution often won, but was five to ten times too small once the warm centers' rows had left |
| A threshold of 0.5% throughout | Replayed on those nights, 14 instead of 3 of 280 without drift took the cold solution, for one miss less |
| More starts, rows, annealing or iterations in the solver | The spread of cold jobs at d = 1 and 2 stayed the same |
| A larger reservoir in few dimensions, or both costs from all rows at the sites | Either should remove the remaining noise, and raises the byte budget. Not built |

**Tests.** `test_warm_few_dimensions.py`, `CostComparisonTest` and `CenterChoiceTest`.

**Still open.** The threshold of 0.7%, the estimate's error of 0.3% and the spread of cold jobs together exceed 1% now and then: 3 of 120 lognormal jobs did, with at most 1.013. Without drift, the cold solution still won on 2 of 56 nights at d = 1 and, with the factor of 5, on 1 of 28 at d = 8. That exceeds a mean of 0.5% changed labels.
Seed 37 of that test file and `WarmJobKeepsItsCentersInFewDimensionsIfTheSampleOverstatesTheGain` are expected to fail.
