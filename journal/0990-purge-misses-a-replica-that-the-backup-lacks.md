# A purge misses an interrupted first ingest that a restored backup lacks

**Found by** the review of [an earlier fix](0628-purge-misses-an-interrupted-ingest.md). The rows stay on the replica's disk
until `site-collect` runs there.

**Cause.** A purge is sent to the site's holders and to the nodes with a reservation. The backup has neither for this replica.

**Open.** Reservations fixed the case without a restore. Sending each purge to every node of the region was rejected, since
a nightly purge at each of 200 sites would cause up to 40,000 calls. Rebuilding the reservations from the nodes' disks after
a restore was not tried.

**Test.** One case of `test_purge_erases_an_interrupted_first_ingest_that_the_backup_lacks` is marked as expected to fail.
The other shows that `site-collect` erases the rows.
