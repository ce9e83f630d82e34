# `recluster` kept a warm start that only overfit the coreset

**Found by** an independent test of accuracy.

**Symptom.** On weak topics, `recluster` with rows as initial centers, or from a job with a much smaller k, cost 1.011 to 1.014 times the baseline.

**Cause.** Most of those centers change, so all converge on the coreset and seem about 1% better than they are. They were compared on those rows with the
source job's centers, which barely move.

**Fix.** Such a start is dropped if the rows that change their label have most of the cost. The jobs now cost 1.000 and 1.001, and report
`is_warm_start_kept` as false.

The first fix dropped every start whose centers mostly move. An independent test showed that a small shift of all rows then changed up to 41% of the labels.
The second counted labels by weight, so duplicates of one row made any start seem stable. On weak topics with 60% duplicates, 4 of 9 jobs cost
over 1.01, and now none exceeds 1.002.

**Tests.** `tests/test_recluster_overfit.py` and `tests/interfaces/test_recluster_heavy_cluster.py`.

**Cost.** Of 96 starts on shifted rows of 12 kinds, 62 are kept, against 64 by weight. The mean share of changed labels is 20.5% instead of 20.3%.
