# `site-accept` misjudged a site's other holders

**Found by** an independent test of the operator's tools. A node that had left the configuration still counted, so jobs
stayed blocked. With a replica, a newer disk's partition whose loss had been accepted was deleted. A review found that a
replica's old disk could undo a drop.

**Cause.** One test, whether any recorded holder has a current partition, decided between the whole disk and none of it.

**Fix.** Only holders in the site's region count. A partition that an acceptance discarded may return, and one that
another holder removed may not.

**Test.** `test_holder_that_left_the_configuration_does_not_count_in_an_acceptance`,
`test_newer_disk_returns_the_partitions_whose_loss_was_accepted` and `test_old_disk_of_a_replica_undoes_no_drop`.
