# A second restore let an interrupted drop undo a later ingest

**Found by** an independent test of recent fixes. A drop was interrupted, the job store was restored, and another holder ingested the same rows with a
new key. After a second restore of that backup, the partition was gone.

**Cause.** `store_raised_orders` relied on the drop's reservation, which the first restore had lost.

**Fix.** The manifest also stores the raised order of the kept partitions while a restore is unconfirmed, and for a new key at a site with several holders.

**Test.** `test_ingest_that_prevailed_over_an_interrupted_drop_outlives_a_second_restore`.

**Cost.** Such an ingest writes one more manifest if it keeps a partition.

**Limit.** After an undetected restore, an unchanged ingest without a new key still stores nothing, so the drop counts as the later command in a second
restore. Storing that order would make every repeated ingest commit a version.
