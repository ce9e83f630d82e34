# A distant row shared the weight factor of heavy rows

**Found by** `bench/random-chains`, seed 1013, with lognormal weights. A row with a fill value arrived under an inherited plan, and its weight in the coreset was 3.7% too high.
So was the cost of any centers that left it out. That is within ε, but nothing bounded it.

**Cause.** If certain rows have most of a cell's weight, they take part in its rescaling. A new plan gives a distant row a cell of its own, and an inherited one leaves it in the nearest.

**Fix.** The plan is replaced if a cell's factor changes the cost of its certain rows by over ε/4 of the total. A third class of rows with a factor of 1 would have kept the plan,
but changes the stored strata. Giving the whole difference to the sampled rows moves the error of their weight to their cost.

**Test.** `test_distant_rows_keep_their_weights_beside_heavy_rows`.

**Cost.** Some more new plans on weighted data, and up to two bytes per cell and region.
