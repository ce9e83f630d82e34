# `recluster` kept a warm start that only overfit the coreset

**Found by** an independent test of accuracy.

**Symptom.** On weak topics, `recluster` with rows as initial centers, or from a job with a much smaller k, cost 1.011 to 1.014 times the baseline.

**Cause.** Most of those centers change, so all converge on the coreset and seem about 1% better than they are. They were compared on those rows with the
source job's centers, which barely move.

**Fix.** Such a start is dropped if most rows change their label. The jobs now cost 1.000 and 1.001, and report `is_warm_start_kept` as false.

The first fix dropped every start whose centers mostly move. An independent test showed that a small shift of all rows then changed up to 41% of the labels.

**Tests.** `tests/test_recluster_overfit.py`.

**Still open.** Labels count by weight, so one tight cluster with most rows makes any start seem stable, and the job costs 1.0135. Weighting them by
cost was not tried. `tests/interfaces/test_recluster_heavy_cluster.py` is expected to fail.
