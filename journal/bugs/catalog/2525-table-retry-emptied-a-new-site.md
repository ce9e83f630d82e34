# A repeated `ingest_table` emptied a site that it had not known

- **Found by** an independent test of the clients.
- **Symptom:** Repeating the call for version 0 removed the 40 rows that version 1 had added at another site.
- **Cause:** Only each site's keys ordered the calls, and that site had never seen the key.
- **Fix:** The catalog orders the calls for the whole dataset; see the [decision](../../decisions/catalog/2533-the-catalog-orders-a-tables-ingests.md).
- **Test:** `test_a_retry_keeps_the_rows_of_a_site_that_had_none`, and the next three tests.
- **Cost:** One record per call in the catalog's memory, and a `TableIngest` in each site's entry.
