# Stationary rows solved from scratch on every night from the eleventh

**Symptom.** On `nightly`, nights 1 to 10 of a chain solved nothing from scratch. Nights 11 to 18, the last that ran, all did, and took 9 s instead of 4.2 on 32 cores.
No earlier chain of that workload had been as long.

**Cause.** A copy with k = 800 and the same four outliers per center showed it on night 17. The [cost profile](../../decisions/centers/1800-challenger.md) uses the
baseline's centers, which were fitted to that night's outliers. Their successors have other nearest centers, so the squared change of the clusters' shares grew as the square of the
nights: 0.001 on night 9, and 0.0106 on night 17, against a threshold of 0.01. The cold solution then gained 0.32%, which is too little to win. But 0.2% counts as a
[change that is passing through the window](../../decisions/centers/1920-blocks-at-every-k.md), so that one alarm costs 14 nights.

**Fix.** The certain rows have one share together, and no covariance. So the profile still shows that their total cost has changed, and the outlier search judges their centers.

| Option | Result |
|---|---|
| Pool only the rows above the profile's cap | At k = 5,000 the mean outlier is only 1.3 times the cap. Not built |
| Require the 0.2% on the sampled rows alone | They gain −0.04 to 0.15% of the cost, and the certain rows 0.3 to 0.5%. A small dataset's rows are mostly certain, so this could hide a change. Not built |
| **Pool all certain rows** | Kept |

At k = 800, two seeds then had no alarm in 35 and 29 nights. Cold solutions that were forced on nights 30 to 32 of the second gained 0.46, 0.46 and 0.40%. At k = 2,500, there was
none in 19 nights. The chain at k = 5,000 was not repeated, and did not record which test had raised its alarm.

On `bench/chains` with k = 300, d = 64, a window of 12 days and a new seed, `transient_outliers` cost at most 1.0006 times a cold job in 16 nights. `weak_topics` solved from scratch from its
second night, and cost at most 1.0021 in the five nights that ran.

## Limits

- Any other false alarm after the first weeks still costs 14 nights, since the warm centers' lasting loss on the outliers exceeds 0.2%. The nearest were the blocks' covariance at 2.6 of
  3 standard errors, and the short search at 0.21 of 0.5%.
- A change of frequencies among heavily repeated rows, which are certain, no longer shows in the shares. The warm start sees those rows without sampling error.
- Without the outliers' term, the shares' squared change falls to −0.004 to −0.006 as the window turns over. The probable cause is that the anchors' weights correlate the two halves.
