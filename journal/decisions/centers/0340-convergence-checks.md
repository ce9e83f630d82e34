# When centers have converged

Unless a job is named, figures are from the solver and refinement in one process, on 1,400 rows per center with d = 256, for one
seed. Costs are on fresh rows.

## Unconverged initial centers

**Problem.** On 200 weak topics, a job from the centers of version 0.1 cost 1.022 times a cold job.

We first tried to recognize such centers in the first round, by the total gain of their moves. Costs are over the planted centers';
greedy k-means++ with 25 iterations has 1.005.

| Initial centers | Their first gain | Final cost before | Now | Rounds |
|---|---|---|---|---|
| Converged on other rows, and refined by a job | 0.149% | 1.0015 | | |
| Random rows, 5 iterations on other rows | 0.147% | 1.0227 | 1.0015 | 18 |
| Random rows, 10 iterations on these rows | 0.058% | 1.0183 | 1.0015 | 18 |
| Means of the k-means++ cells | 0.221% | 1.0265 | 1.0016 | 21 |
| 60 pairs of topics merged | 0.132% | 1.0092 | 1.0022 | 18 |
| Random rows | 0.188% | 1.0016 | 1.0016 | 20 |

That gain does not separate them. **Decision:** centers that no job has refined converge on trial, and the job keeps the trial's
result only if it gains 0.7%. On one Gaussian a trial gained 0.56% on the reservoir and nothing on fresh rows, and would have
changed 90% of the labels. The job above now costs 1.0002 times a cold one. Converged centers from a file take 2 rounds and keep all labels.

The trial also replaces the convergence after a first gain of 1%: it runs when an eighth of the centers move. Two cases remain, both
with refined centers. From one Gaussian to weak topics, no center moves significantly, and the cost stays at 1.026. When other topics
replace the window day by day, the trial won only on the 24th night. A trial on every night with many new rows would cover the first
case, but took 4 to 15 rounds on unchanged distributions.

## Stopping earlier

Gain of the rows that change their cluster, in percent of the cost:

| Data | Round 2 | 3 | 4 | Gain on fresh rows after round 3 | Rounds before | Now |
|---|---|---|---|---|---|---|
| `nightly` without outliers, k = 5,000 | 0.054 | 0.039 | 0.040 | 0.02% | 5 | 3 |
| `embeddings`, k = 5,000 | 0.169 | 0.138 | 0.140 | 0.25% | 12 | 3 |
| 200 topics, 5% | 0.155 | 0.181 | 0.220 | 0.84% | 15 | 11 |
| 200 topics, 3.8% | 0.082 | 0.096 | 0.121 | 1.1% | 35 | 33 |

No threshold separates these, but the trend does, so refinement also ends when the gain has fallen by 5% per round. The first
choice, 15%, gave 3 rounds on one sample of `embeddings` and 14 on another. After 3 rounds `embeddings` costs the same as
k-means++ with 25 iterations on the reservoir. In eight sets with weak topics, the worst ratio to that reference was 1.002.

## Labels at k = 5,000

We suspected relocations, and added a penalty for splitting heavy clusters. It cut their label changes from 0.09% to 0.03% a night
at the same cost, but they were the smaller part. About 70 clusters with a fifth of the rows moved in refinement, by about the
quantization error of their means, which exceeds their sampling noise. A move must now gain 0.1% of the mean row cost per row.

| Jobs on 80M `nightly` rows | Night 2 | 3 | 4 |
|---|---|---|---|
| With the penalty | 1.29% | 0.42% | 0.26% |
| With both | 0.20% | 0.09% | 0.08% |

These are the reports' estimates. At k = 500, before both changes, the mean of 28 nights was 0.023% on `nightly` and 0.015% on `embeddings`.

## Not improved

With thousands of rows per center, e-means remains up to twice as fast at equal cost (`docs/performance.md` at commit `f3085ca`). On 1,000 x 8 rows with
k = 8, the solver's five starts take 14 CPU ms on clustered rows and 64 on unclustered ones, half of it in the search's work per row.
