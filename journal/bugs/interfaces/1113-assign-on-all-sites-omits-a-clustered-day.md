# `assign --newest` on all sites omitted a day that its job had clustered

**Found by** an independent test of the fixes to `assign`. One site never had the day, and the others had dropped it.

**Cause.** The clustered partitions were required only with `--site`. On all sites, the one that lacked the day made it look like a mistake.

**Fix.** They are required in both cases.

**Test.** `test_assign_on_all_sites_waits_for_a_clustered_partition_that_was_dropped`.
