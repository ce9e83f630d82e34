# A region with a small share of a segment moved that segment

**Found by** an independent test of warm nights, in a cold job. Tight segments had their heavy rows in one region. Another region had 0.1 to 1% of their weight, and a few light rows far beyond them.
A segment's coreset rows and center lay 2 to 7 from its mean. Without that center the coreset erred by 9 to 16%, and the centers cost up to 1.064 times another seed's. In a search over such data, 20 of 336 jobs exceeded ε.

**Cause.** A region averaged its training rows, and multiplied that mean by the weight of all its rows. If its one or two samples of the segment were validation rows,
its only training rows were the light, distant ones, which then carried the whole weight. The solver's local steps made the same mistake on their sample.

| Option | Why not |
|---|---|
| Keep the certain rows' weights, and rescale only the sampled training rows | A sampled row can be light and distant too |
| Assume the missing weight at the center | A step then covers only a random share of the way, so the mean of identical rows is never exact |
| Send the training weights | One more number per cluster and region, and a cluster with few rows in all still moves |

**Fix.** The validation rows' mean lies within the root of their mean cost from the center, and that cost is already measured. `FittedCluster` assumes their weight at the training mean, projected into that ball.
The projection cannot move away from the true mean. It changes nothing in an ordinary cluster, whose mean is much nearer to the center than its rows are.

**Measured.** On 60 new random data sets of this kind, the worst error on the centers and on those without any one went from 5.6% to 0.45%. The same two jobs are refused for their estimate, before and after. No message grows.

**Test.** `test_regional_means.py`.
