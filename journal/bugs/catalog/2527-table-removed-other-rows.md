# `ingest_table` removed rows that only a replica held

- **Found by** an independent test of the clients.
- **Symptom:** Without `replace=True`, a partition from `--replica-of` was dropped.
- **Cause:** The check read the holder's disk.
- **Fix:** The planner checks the site's current partitions. Objects no longer store the table's ID.
- **Test:** `test_other_rows_that_only_a_replica_holds_need_replace`.
- **Cost:** The refusal follows the read of the files.
