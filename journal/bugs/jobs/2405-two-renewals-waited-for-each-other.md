# Two jobs that abandoned their plans waited for each other's relay memory

**Found by** an independent test of the limits, with relay memory for 2.2 jobs. Both stayed running without a blocking node, and later jobs stayed queued.

**Cause.** A job reserves memory before it collects a reservoir. While it waited for the larger reservation of a new plan, its first one still counted, although the relays had freed that reservoir.

**Fix.** A job releases its reservation before it waits, so no waiting job holds one.

**Test.** `SampledPlanRenewalTest.TwoJobsWhoseNewReservoirsDoNotFitTogetherRunInTurn`.

**Cost.** None.
