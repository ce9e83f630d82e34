# An accepted loss revoked jobs whose rows a replica retained

**Found by** an independent check of recorded histories. A holder replaced the site's rows and lost its disk. After `site-accept`, a
rerun on the replaced rows was refused, although they were pinned at the replica.

**Cause.** Earlier contents counted as lost unless another holder had a current partition.

**Fix.** They count as lost only if the site has no other holder. A holder that lacks them says so when a job pins them.

**Test.** `test_accepted_loss_spares_the_replaced_rows_that_a_replica_retains`.
