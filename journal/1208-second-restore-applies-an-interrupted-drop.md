# A second restore let an interrupted drop undo a later ingest

**Found by** an independent test of recent fixes. A drop was interrupted, the job store was restored, and another holder ingested the same rows with a
new key. After a second restore of that backup, the partition was gone.

**Cause.** `store_raised_orders` relied on the drop's reservation, which the first restore had lost.

**Fix.** The manifest also stores the raised order of the kept partitions for a new key, if the site has several holders or a restore is unconfirmed.
Without a new key, such an ingest is [refused](1401-retry-during-a-restore.md) until the confirmation.

**Test.** `test_ingest_that_prevailed_over_an_interrupted_drop_outlives_a_second_restore`.

**Cost.** Such an ingest writes one more manifest if it keeps a partition.

**Open.** After a confirmed or undetected restore, an ingest without a new key stores no order for the partitions that it keeps, and neither does one
that also adds a partition before the confirmation. The drop then counts as the later command in a second restore. Storing that order was tried for
unconfirmed restores, and undone: it let a late retry undo acknowledged ingests for good, and the holder and the catalog look the same in both cases.
Untried: rolling back an interrupted removal whose reservation is lost. That could undo half of a replacement that other holders had already followed.
The `restore` cases of `test_unkeyed_ingest_prevails_over_a_replacement_whose_reservation_was_lost` are expected to fail.
