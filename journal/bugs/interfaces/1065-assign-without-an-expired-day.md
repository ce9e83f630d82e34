# `assign --site --newest` was done without a day that the other sites had dropped

**Found by** an independent test of the core. A late site had two of the three clustered days, and the others had expired the third.

**Cause.** Only the clustered sites' current partitions were required.

**Fix.** With `--first-partition`, the partitions that a cluster job with bounds has read are required too, within the assign job's range.

**Test.** `test_assign_at_one_site_waits_for_a_clustered_partition_that_the_others_dropped`.
