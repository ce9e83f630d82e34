# A plan that was made beside outliers broke ε, or got its series refused

**Found by** an independent test of accuracy. The outliers expired, and one new row had a fill value. The job was done with an estimate of 0.0006 and an error of 30 to 52%.
On other rows the series was refused on up to seven nights in a row, although a job without the plan was done.

**Cause.** Before the solve, the sample was judged against the cost of the plan's own seeds and anchors, which the one row dominated. After it, a job could only enlarge the coreset of its reservoir,
which was too sparse. A refused job leaves the series' last plan in place, so the next night did the same.

**Fix.** A plan stores the cost of its first centers, and is replaced if the final centers cost less than half of that. Any failed check makes a new plan in the same job, also after the solve.
See [decision 2410](../../decisions/coreset/2410-validity-of-an-inherited-plan.md).

**Test.** `test_plan_is_replaced_when_the_rows_that_shaped_it_expire[outliers]`, `test_floor_holds_through_random_incidents` and `PlanRenewalTest`.

**Cost.** Such a night solves twice. The stored plan has version 2.
