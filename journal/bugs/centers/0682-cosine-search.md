# Cosine jobs searched on the wrong cost

**Found by** an independent test of accuracy with random jobs, and by two independent searches ([0310](../../decisions/coreset/0310-independent-accuracy-search.md)).

**Cause.** The solver searched on the Euclidean cost of the unit rows and normalized last. A cluster of weight W with mean m costs W·(1 − |m|²)
around its mean, but 2·W·(1 − |m|) around a unit center. The first favors k − 1 pure clusters and one with a short mean, and ignores the
sizes of clusters of nearly orthogonal rows. Lloyd's iteration with unit centers could not undo that.

**Fix.** `Clustering` measures costs in the job's metric, so every move of `LocalSearch`, the relocation estimates and the warm start use it.
The separate spherical iteration is gone. An earlier attempt kept the Euclidean search and added starts, relocations and a Hartigan pass after it.

| Cost over the better of spherical Lloyd and normalized k-means, on all rows | k | Before | After |
|---|---|---|---|
| 90,000 × 128 with 0.3% nonzero values, without the zero rows | 100 | 1.245 | 0.956 |
| Two of 256 columns set | 100 | 1.064 | 1.004 |
| Log-normal columns, ε = 0.2 | 50 | 1.057 | 1.009 |
| 1,500 tight clusters of uneven size | 500 | 1.059 | 0.978 |
| 400 × 1,024 Gaussian | 50 | 1.017 | 0.988 |

The seven random jobs of the report, which had cost up to 1.116 times scikit-learn, now cost 0.978 to 0.996.

**Tests.** `SphericalKmeansTest`: sparse rows, more tight clusters than centers, and few nearly orthogonal rows per center.

**Cost.** The CPU time of 20 jobs was about unchanged.
