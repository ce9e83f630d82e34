# `recluster` kept a poor merge of the source's centers

**Found by** an independent test of accuracy. It is a regression of [0685](0685-recluster-from-source-centers.md).

**Symptom.** On one Gaussian with a falling spectrum, `recluster` from k = 32 at ε = 0.5 cost 1.017 times the baseline for k = 16, and 1.015 for k = 24.

**Cause.** k-means on 32 centers can be a poor local optimum for the rows, and its centers moved only for a gain of 3%. A solution from scratch had to beat it
by a warm start's 0.5% on the other half of the coreset. That test favors the merge, whose source was fitted to both halves.

**Fix.** Any gain on the held-out rows replaces the merge. Beyond that, the cost that merging adds to the source's decides how far to search, since the real
gain of a search was at most about a fifth of it. Above 4%, the merged centers converge on the coreset. Above 8%, a solution from scratch competes too.
The two thresholds were fitted to 12 kinds of data.

On other seeds and 20 kinds, with a third to seven eighths of the source's k and ε from 0.05 to 0.5, relative to a job with that k:

| 480 jobs | Mean cost | Worst cost | Above 1.01 |
|---|---|---|---|
| Without the search | 1.0030 | 1.029 | 27 |
| With it | 1.0019 | 1.022 | 8 |

No kind's mean cost rose. With a tenth of the rows replaced, 85 of 96 results were kept as a warm start, against 71.

| Also tried, on 216 jobs of which 20 were above 1.01 | Above 1.01 | Reason |
|---|---|---|
| Cross-validation on eight folds | 32 | It overstates the cost of the solution from scratch by 1.4% on average, and by 0 to 2.8% by kind |
| Always solving from scratch | 19 | It overfits if few centers are merged, or the dimension is high |
| Always converging | 10 | The same, and it stays in a poor local optimum |

**Tests.** `tests/test_recluster_merge.py`.

**Cost.** `recluster` solves up to twice more. Those jobs took a quarter longer.

**Still open.** With about 175 coreset rows per center, the overfit is as large as the differences between local optima. On uniform rows with d = 4,
k = 40 of 64 costs 1.022 at ε = 0.2, and the other seven misses are below 1.015. None was at ε = 0.05. More starts and more perturbation rounds
did not help. `test_recluster_finds_a_good_local_optimum_on_uniform_rows` is expected to fail. [2424](2424-open-recluster-local-optima.md) corrects this cause.
