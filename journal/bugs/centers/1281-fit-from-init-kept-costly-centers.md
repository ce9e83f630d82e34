# A fit from `init` kept centers that cost 1% more than a cold fit

**Found by** an independent test of the clients. With cosine and k = 2, a fit in the Python process cost 1.0107 times one without `init`.

**Cause.** The comparison with the cold solution uses the cost at the clusters' means. Centers that then stay in place add up to 0.5%.

**Fix.** If the refined centers cost over 0.5% more than the cold ones, all of them converge. Their means have passed the comparison, so
the segments stay. Jobs and `recluster` already compare refined costs.

**Cost.** The fit measures the cold centers' cost once more.

**Test.** `tests/interfaces/test_fit_from_init.py`.
