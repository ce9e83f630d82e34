# Workloads, targeted data and the peer for sequences of nights

**Problem.** Every benchmark ran one job on fixed rows of the cheapest kind, and no test data had broken the release.

**Days are ranges of row indexes.** Day D takes range D mod 28 of a site's rows, with the counters of cycle ⌊D/28⌋. The first
window therefore has the release's rows, bit for bit, and every window has the same row and outlier counts.

**Generation** takes 99 ns a row for `nightly` and 138 for `embeddings`, at d = 256 on one Zen 5 core. A plain loop for the
norm took 41% of the latter's time, so it uses the distance kernel's sums. Overlapping one vector's AES rounds with the
previous vector's arithmetic gained nothing beyond the noise of a shared host (103 against 112 ns), and was dropped.

**Targeted data must fail on the release,** or its test shows nothing. Errors at ε = 0.05 and k = 32, on 50,000 rows:

| Data | Release | Now |
|---|---|---|
| Weak field on fixed axes, the same axes in all rows; 16 settings | At most +1.0% | |
| The same, with axes that vary by category or by row | At most +2.0%, or refused | |
| Four distant groups that have their noise on different axes | +10.7% | +2.5% |
| Weak one-hot field, d = 1,024 | +5.1% | +2.4% |

My first guess was the first row. The release measured lost signal per class of axes, so every axis needs the same variance.
The existing ascents stayed under 1.5% on the one-hot field; only ascents from the planted centers found the violation.
Five outliers in the projection's null space gave the release an error of −77%. Small versions of the one-hot field (25,000
rows) and of the weak topics (k = 32) pass on the release too, so the suite `regressions` keeps the full sizes.

**The peer's size at the floor,** on 200,000 x 256 rows with k = 10 and one seed:

| Uniform rows per center | 256 | 384 | 512 | 768 | 1,024 | 2,048 |
|---|---|---|---|---|---|---|
| `embeddings`, error | 7.2% | 5.6% | 5.03% | 3.8% | 3.6% | |
| `embeddings`, cost ratio | 1.008 | 1.011 | 1.003 | 1.021 | 1.003 | |
| `nightly`, error | 89% | 46% | 41% | 41% | 41% | 40% |

The cost ratio follows FAISS's random start rather than the size. On `nightly`, a uniform sample misses the outliers.

**Hosts.** With 25 hosts of 8 sites per region, the host of the largest site of `full` has at least 346M rows against a mean
of 300M. With 26, moves and swaps give at most 289M.
