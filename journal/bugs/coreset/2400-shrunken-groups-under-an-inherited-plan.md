# An inherited plan dropped the last rows of a distant group

**Found by** an independent test of accuracy. 3,000 distant rows left the window, and one arrived. The job was done with `estimated_error` 0.034, while its coreset erred by 277%
and its centers cost 9.4 times a cold job's. With 200,000 expired duplicates and a few partly filled rows, the error was 30 to 43%.

**Cause.** The test for shrunken cells looked only at the reservoir, and exempted a cell if a third of its weight was sampled with certainty. In the first case the row was certain to be in the reservoir,
but the coreset sampled it at the rate of its anchor's former weight. In the second, the partly filled rows were certain, and hid the loss of the others.

**Fix.** The cell condition of [decision 2410](../../decisions/coreset/2410-validity-of-an-inherited-plan.md), which counts only rows near the seed, and follows the others into the coreset.

**Test.** `test_plan_is_replaced_when_the_rows_that_shaped_it_expire`, `test_floor_holds_through_random_incidents` and `PlanInheritanceTest.GroupThatShrinksToOneRowMakesThePlanStaleOnlyIfItIsDistant`.

**Cost.** See the decision.
