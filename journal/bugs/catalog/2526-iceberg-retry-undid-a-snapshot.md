# A retry with a reloaded Iceberg table undid a later snapshot

- **Found by** an independent test of the clients.
- **Symptom:** `snapshot_id=S1` after S2 succeeded, and removed the rows of S2.
- **Cause:** The key covered the metadata file, which every commit changes.
- **Fix:** A named snapshot is its own revision, and the catalog compares sequence numbers; see the [decision](../../decisions/catalog/2533-the-catalog-orders-a-tables-ingests.md).
- **Test:** `test_a_retry_with_a_reloaded_table_is_refused_but_a_rollback_is_not`.
- **Cost:** Going back with `snapshot_id` needs a new `key`.
