# A restore dropped a partition that a new key had kept

**Found by** an independent test of recent fixes. An ingest with a new key kept a partition against another holder's earlier replacement. After the
restore steps, the partition was gone.

**Cause.** Only the record had the raised order, and the manifest kept the old one.

**Fix.** `store_raised_orders`, which was added for interrupted commands, covers this case too.

**Test.** `test_partition_that_a_new_key_kept_against_an_earlier_replacement_outlives_a_restore`.
