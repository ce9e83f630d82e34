# A depleted cell's factor doubled the weight of a new distant group

**Found by** an independent test of the fix in [decision 2410](../../decisions/coreset/2410-validity-of-an-inherited-plan.md), which introduced it. No release had it.
A tight segment beside another one left the window, except for some light rows, and a group arrived far beyond it. The job kept its plan with an estimate under ε,
while the group had twice or half its weight and the coreset erred by up to 21%. Without weights, 20 million rows gave 9%.

**Cause.** The cell had no sample of its core, or one, so its factor measured only that sample's error. The group was in the same cell, had many samples because of its cost, and shared the factor.
The limit of bug 2403 covered only certain rows.

**Fix.** The same limit covers every row that the factor's estimate does not describe: certain rows, and sampled rows outside the core. Depleted cells share one limit, because their factors are biased,
and a group can extend over several of them. Live cells' errors are independent, so each keeps its own limit.

**Test.** `test_distant_group_keeps_its_weight_beyond_a_segment_that_has_expired` erred by 19 to 20% without the fix. The finder's 13 cases now make a new plan, and err by at most 0.5%.
No test has a group in several depleted cells.

**Cost.** Up to two more bytes per cell and region.
