# Open: a second restore lets an interrupted drop undo a later ingest

**Found by** an independent test of recent fixes. A drop was interrupted, the job store was restored, and another holder ingested the same rows with a
new key. After a second restore of that backup, the partition was gone.

**Cause.** `store_raised_orders` relies on the drop's reservation, which the first restore has lost.

**Untried fix**, for lack of time to test it. Store the raised order in the manifest for every partition that a new key keeps.

**Test.** `test_ingest_that_prevailed_over_an_interrupted_drop_outlives_a_second_restore`, expected to fail.
