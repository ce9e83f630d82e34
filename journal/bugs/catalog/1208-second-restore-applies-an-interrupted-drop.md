# A second restore let an interrupted drop undo a later ingest

**Found by** an independent test of recent fixes. A drop was interrupted, the job store was restored, and another holder ingested the same rows with a
new key. After a second restore of that backup, the partition was gone.

**Cause.** `store_raised_orders` relied on the drop's reservation, which the first restore had lost.

**Fix.** The manifest also stores the raised order of the kept partitions for a new key, if the site has several holders or a restore is unconfirmed.
Before the confirmation, every ingest is now [refused](1500-ingests-wait-for-acceptances.md) until the holders are accepted.

**Test.** `test_ingest_that_prevailed_over_an_interrupted_drop_outlives_a_second_restore`.

**Cost.** Such an ingest writes one more manifest if it keeps a partition.

**Open.** After a confirmed or undetected restore, an ingest without a new key stores no order for the partitions that it keeps. The `restore` cases of
`test_unkeyed_ingest_prevails_over_a_replacement_whose_reservation_was_lost` are expected to fail, and so is
`test_unkeyed_ingest_after_a_job_prevails_over_a_removal_whose_reservation_was_lost`.

**Tried, and undone.** The leader reported the confirming epoch as a reservation of every holder, once a job or a record had verified that none has a lost,
acknowledged version. That passed the second test. But an independent test of recent fixes showed that an accepted older disk counts as verified. A late
retry then stored its order, and a second restore no longer recovered the ingest or purge on the newest disk.
`test_second_restore_returns_the_commands_that_a_retry_undid_beside_an_older_disk` guards against that.

**Tried.** Reporting that reservation without the verification passes those cases, but lets a late retry undo an acknowledged ingest for good:
`test_second_restore_returns_an_ingest_that_a_retry_undid_after_an_early_confirmation` then ends with the stale 100 rows instead of 20. The holder and the
catalog look the same in both cases. Storing the order during unconfirmed restores was undone for the same reason.

**Untried.** Rolling back an interrupted removal whose reservation is lost. That could undo half of a replacement that other holders had already followed.
