# Open: a region with a small share of a segment can move that segment

**Found by** an independent test of warm nights, in a cold job. Tight segments had their heavy rows in one region. Another region had 0.1 to 1% of their weight, and a few light rows far beyond them.
A segment's coreset rows and center lay 2 to 7 from its mean. Without that center the coreset erred by 9 to 16%, and the centers cost up to 1.064 times another seed's. In a search over such data, 20 of 336 jobs exceeded ε, and 6% were refused.
It was tried only with weights. Commit `ef4b0cf` does the same.

**Cause,** from reading. `ReservoirClusters::visit_means` averages a region's training rows, and `MomentEncoder::encode_sums` multiplies that mean by the weight of all its rows. If the region's one or two samples of the segment are validation rows,
its only training rows are the certain, distant ones, which then carry the whole weight. Calibration shifts the cluster to that mean.

**Untried fix.** Keep the certain rows' weights, and rescale only the sampled training rows to the sampled weight, with the validation rows standing in where there is none. This changes most jobs' results, so the accuracy suites must be repeated.

**Test.** `test_regional_means.py` is an expected failure.
