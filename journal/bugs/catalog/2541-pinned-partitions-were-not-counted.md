# `dataset show` ignored partitions that only a job pins

**Found by** an independent test of the core. The runbook's check passed halfway through a repair. The operator replaced the next disk, and a done job's rows were lost.

**Cause.** The planner copied all live partitions, but `dataset show`, the metric and `coreset partitions` each summed over the current ones.

**Fix.** `list_retained_partitions` and `find_counted_copy` decide for all of them ([decision](../../decisions/catalog/2548-a-copy-counts-while-its-holder-confirms-it.md)).

**Test.** `test_a_partition_that_only_a_job_pins_needs_its_copies`.

**Cost.** A pinned partition without any copy stays missing until its jobs are released or deleted.
