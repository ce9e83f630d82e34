# `recluster` missed the cost floor

**Found by** a review of the promises: the history check held `recluster` only to 1 + ε, and no test measured it against 1.01.

**Symptom.** At ε ≥ 0.1 a coreset has about 175 rows per center. With k near the source job's, `recluster` cost up to 1.022 times the baseline.

**Cause.** It solved from scratch on those rows. They are too few to show weak topics, and their sampling error alone costs about 1%. The source
job's centers, from 1,400 rows per center, went unused.

**Fix.** It solves k-means on the source's weighted centers, and adapts that to the coreset like a warm start, which moves a center only beyond
sampling noise. The source is always the job that built the coreset, also if the request names a `recluster` job. A user's
warm start is now compared with that result on the whole coreset, not with a solution for a sample.

| Cost ratio at ε = 0.5, before and after | Source's k | The same k | Half |
|---|---|---|---|
| Weak topics, d = 256 | 140 | 1.022, 1.001 | 1.012, 1.001 |
| Overlapping clusters, d = 64 | 200 | 1.013, 0.991 | 1.010, 0.998 |
| One Gaussian, d = 8 | 300 | 1.013, 0.994 | 1.007, 1.008 |

The worst of 48 jobs, with a fifth to all of the source's k and ε of 0.05 and 0.5, cost 1.008.

**Test.** `test_recluster_keeps_weak_topics_that_the_coreset_is_too_small_to_show`. The history check now holds `recluster` to 1.01.

**Cost.** With the source's k, `--seed` rarely changes the result. A `recluster` with a warm start solves twice.
