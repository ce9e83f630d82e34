# A purge missed an interrupted first ingest that a restored backup lacks

**Found by** the review of [an earlier fix](0628-purge-misses-an-interrupted-ingest.md). The rows stayed on the replica's disk
until `site-collect` ran there.

**Cause.** A purge is sent to the site's holders and to the nodes with a reservation. The backup has neither for this replica.

**Fix.** After a restore, the leader calls every node once for each dataset that has a purge, and names the sites of its region. The node
repeats its reservation for each site that it has without a record, and so receives that site's purges. Sending each purge to every node of the region
was rejected, since a nightly purge at each of 200 sites would cause up to 40,000 calls.

**Test.** `test_purge_erases_an_interrupted_first_ingest_that_the_backup_lacks` in `test_holder_purges.py`.

**Cost.** Each new leader of a restored job store repeats those calls. The protocol has one more field.

**Second fix.** At a node with neither `replica_of` nor the API token, that reservation was denied. Such a node now sends its partitions' digests. A restored
store reserves for it if one is that of a partition with rows that the site has had, which no other node's key can read.
A node whose own site has an equal partition could thus read the other site's partition list, purges and job IDs, but change nothing.
Tests: the one of the same name in `test_restricted_holders.py`, and `test_only_a_digest_of_rows_restores_a_reservation`.

**Open.** If the site never had the interrupted ingest's contents, the node logs a warning and keeps them. The restored store cannot tell it
from a node that never held the site, so allowing the reservation would let any node's key read any site's retention. Erasing rows upon a
denial would make a mistake in the configuration delete them. That case of the test is expected to fail.
