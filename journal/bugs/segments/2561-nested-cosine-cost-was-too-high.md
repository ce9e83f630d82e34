# A nested cosine job's cost was 20% too high

**Found by** an independent test of the core. Half of the rows formed one tight segment, and the others were diffuse.

**Cause.** Moving a segment to its parent's center adds a cost in proportion to the length of the mean of its unit rows. The code used one length for all segments. The tight segment raised it, and the diffuse ones paid it.

**Fix.** A sample of the coreset divides the source's cost among its segments, which gives each its length. Sizes times lengths also weight the parents' centers. A nested job stores its own lengths for the next level.

**Test.** `test_cosine_cost_holds_for_one_tight_segment_beside_diffuse_ones`. The earlier test's tolerance under cosine distance is now 2% instead of 5%.

**Cost.** The first nested level of a cosine job reads and labels about max(30,000, 16 k) coreset rows. `JobResult.mean_lengths` is new.
