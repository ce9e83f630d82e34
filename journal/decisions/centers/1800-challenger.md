# A warm job solves from scratch only after its rows have changed

**Problem.** Since [0681](../../bugs/centers/0681-cold-comparison.md) every warm job also solved and refined from scratch: about 120 CPU seconds and 17 s at k = 5,000,
for a solution that it then discarded. Three policies with fitted bounds on the overfit chose between the two.

## Challengers

Commit 206daa0f has `bench/challengers`, which runs all candidates on the same chains in memory: 28 days, 1,400 reservoir rows and 300 coreset
rows per center, one seed. A candidate only decides whether the job solves from scratch. The table has the worst cost on fresh rows over that
night's cold solution. k is 32 unless stated.

| Chain | None | Always | Persistent | Short | Short, calibrated | Short and profile |
|---|---|---|---|---|---|---|
| Stationary embeddings | 1.001 | 1.001 | 1.001 | 1.001 | 1.001 | 1.001 |
| One field overtakes another | 1.563 | 1.002 | 1.002 | 1.002 | 1.002 | 1.002 |
| Noise becomes a field | 1.563 | 1.002 | 1.002 | 1.002 | 1.002 | 1.002 |
| Constant columns begin to vary | 1.128 | 1.004 | 1.008 | 1.028 | 1.028 | 1.004 |
| Outliers expire | 1.017 | 1.005 | 1.009 | 1.017 | 1.004 | 1.004 |
| Weak topics, d = 64 | 1.043 | 1.003 | 1.009 | 1.043 | 1.015 | 1.009 |
| The same over 56 days | 1.040 | 1.005 | 1.029 | 1.040 | 1.015 | 1.012 |
| Weak topics, k = 128, d = 256 | 1.023 | 1.004 | 1.023 | 1.023 | 1.023 | 1.009 (k = 70) |
| Two groups change their shares; k = 64, d = 2 | 1.059 | 1.016 | 1.025 | 1.054 | 1.054 | 1.037 |
| Image patches of other photographs | 1.016 | 1.018 | 1.015 | 1.016 | 1.016 | 1.018 |

- **Persistent:** a challenger that restarts weekly, with 4 minibatch steps a night, and a free copy of the warm centers with 8, on the newest quarter.
  It took three times the CPU of the short solve, and needs two center sets stored every night.
- **Short:** greedy k-means++ and relocations on 32 rows per center of the newest quarter, against the warm centers moved to their means on the same rows.
- **Calibrated:** the same, against its own score on the last cold night. It raised 1 to 5 false alarms in 30 nights without a gain to find.

**Neither challenger holds 1.01.** Topics of squared norm ρ, in units of the noise's variance, are found only from about k·d/ρ² rows per center, which is
180 here. The newest quarter of the coreset has 65, and the reservoirs have 1,225. Greedy k-means++ with 25 iterations finds them too: the old centers cost
1.026 times as much.

## The cost profile

Showing a change takes far fewer rows than exploiting it. Lloyd's iteration finds weak structure by amplifying the residuals' covariance, and the best number
of centers for a group follows its share of the cost. So a job that has solved from scratch stores both under its centers, and later jobs test them against
that baseline. The trigger of 0681 failed on slow change; a fixed baseline adds it up. The product of two halves' changes estimates the squared change without bias.
The short solve stays, for a field that replaces noise of equal covariance: the profile does not see that one (`ShortSearchFindsAFieldThatReplacesNoise`).
It was as good on 16 rows per center as on 32.

The last column has the profile of the whole coreset, four standard errors and a change of 1.4%. With 38 rows per center it missed the weak topics at k = 70
(1.022), so the sample has at least 131,072 rows. Jobs use three standard errors and 1%.

With real processes, on `bench/chains` with half its rows, against a cold job with another seed on every second night:

| Chain | Nights | Worst cost | Nights from scratch |
|---|---|---|---|
| `stationary` (0.00% of labels change) | 28 | 1.002 | 0 |
| `weak_topics` (every night), `weak_topics_slow` | 28, 40 | 1.0098, 1.0094 | 6, 5 |
| `hidden_field`, `overtaking_field` | 28 | 1.001 | 26, 18 |
| `varying_columns_slow` | 28 | 1.000 | 21 |
| `transient_outliers` | 28 | 1.005 | 2 |

Before the last changes to the thresholds and the short solve, `drift`, `changing_unit`, `cosine`, `sales_peak`, `revisions`, `varying_columns` and `hidden_field_slow` stayed below 1.006.

## What failed

- **The short solve won by 18% on every `nightly` night.** The warm centers serve 28 days of outliers, and the newest quarter has a quarter of them. Now it
  ignores certain rows, and gets only as many centers as the warm solution uses on its rows. It then loses by 0.7 to 1.6% at k = 1,000.
- **Validation rows cannot rank `recluster`'s own candidates.** At ε = 0.5 that gave 1.012, so the two cost ratios stay. Only the warm start is compared on them.
- **A reservoir of all rows gave a coreset without validation rows,** and `recluster` kept an overfit warm start (1.013). Subsampled rows now count as uncertain there.
- **A margin of 0.4%** gave up 96% of the labels for 0.43%, in a test in which the warm start had missed a new segment: the estimate of its split counted only rows whose second
  center was the split cluster's. The best split now counts all rows, and the margin is the 0.5% that `recluster` and fits in memory had.

## Cost

At k = 5,000 on 14 million `nightly` rows, three of three ordinary nights solved nothing from scratch, and took 53 to 68 CPU seconds on all nodes, against 229 for the first night.
Refinement sent 0.9 MB between regions. At k = 1,000, none of six ordinary nights of `nightly` or `embeddings` solved from scratch.

## Limits

- At k = 5,000 the profile has 32 rows per center. Its power depends on rows per center times ρ²/d, so topics as weak as those above would be found late. No chain with weak topics ran above k = 128.
- At d = 2 the comparison's standard error is 0.5% for k = 200, so single nights can exceed 1.01 times a cold job's cost even if every job solves from scratch.
- Rescaling to the anchors' weights correlates the halves, and lowers the squared changes of the shares and the covariance by up to a tenth and a third of their thresholds.
- While a change passes through the window, most nights solve from scratch.

## Two gains that the profile and the short solve miss

At k = 32, stationary rows with four outliers a day cost up to 1.056 times a cold job's, and segments in which three columns turn from normal to ±1 cost 1.022.
A job whose search takes up to about 2 CPU seconds now always solves from scratch. That alone only hides both: with 16 times the segments and outliers, at k = 512, they cost 1.021 and 1.032.

- **Outliers.** Better groups of them take relocations that lose at first. On a summary of the outliers and one mean per cluster, perturbing the warm centers shows a gain of 0.5 to 1.5%,
  against at most 0.16% on `nightly`. A search from scratch on the summary shows the same gains for 2 to 4 times the CPU. Worst cost: 1.006 at k = 512, where every night solves from scratch.
- **Segments.** The whole solver on blocks of 32 clusters gains 0.2 to 0.6% on the newest quarter of the coreset, 1.4% on the newest half, and 0.1% on all of it (night 6 to 8 of 12).
  Annealing the warm centers gains half as much. Blocks of a center's nearest neighbors cut equidistant segments to pieces and found nothing, so blocks grow by single linkage.
  With the usual margin of 0.5%, k = 1,024 reached 1.017 while the blocks showed 0.45%: on unchanged rows they lose 0.4% by overfit. With 0.2% and two standard errors, the worst
  costs are 1.008 at k = 512 and 1.009 at k = 1,024, on one seed. The search needs over 100 rows per center, and is skipped above k·(d + 96) = 312,500, such as k = 887 at d = 256. Larger jobs can still miss such structure.
- **A relocation on unchanged rows** at k = 1,000 and d = 2 came from a removal's loss that was estimated on 17 rows per sample. Losses now count with one standard error more.
