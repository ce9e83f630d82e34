# Stable segments

**Problem.** A warm start moved 9 to 11% of the unchanged rows to another segment, because it fitted every center to a new sample.

**Decision.** A center changes only for a gain that exceeds sampling noise; `docs/centers.md` has the rules. Chains of 28 nights
in one process, with k = 100, d = 64 and one seed:

| Data | Labels changed per night | Cost over the reference | The same with drift |
|---|---|---|---|
| Embeddings | 0 | 0.9978 | 0.31%, 1.0039 |
| Topics | 0 | 0.9996 | 0.95%, 1.0020 |
| Separated Zipf clusters | 0.08% | 0.9614 | Cost 0.9796, and one night on which the cold solution won |
| One Gaussian | 0 | 1.0006 | |

## What changed after those runs

- **The cold solution is computed only for k ≤ 128, or when an eighth of the centers changed.** It took most of a warm job's
  solve time, and never won on embeddings or topics.
- **A cluster that loses an outlier keeps its center.** On `nightly` with k = 5,000, a hundred relocations a night follow the
  outliers. Each also moved the outlier's former cluster to a noisy sample mean, and 1.7% and 0.6% of the labels changed on two nights.
- **Convergence only after a large change.** Centers of other weak topics need momentum to find the new ones. Converging on every
  night with moves gave 1.0016 on embeddings after 84 nights of drift at k = 300, but changed up to 23% of the labels in a night.
  Converging only if the first round gains 1% gives 1.0082 and 13%; on topics, 1.0046 and 8% instead of 1.0054 and 23%. Half the
  relocation threshold gave 1.0077, and more rounds without momentum 1.0073. Another chain stood at 0.983 after 168 nights.

A test that started from a stalled solution for weak topics stayed 2.4% above the planted cost: no single center gains enough.
That limit is documented.
