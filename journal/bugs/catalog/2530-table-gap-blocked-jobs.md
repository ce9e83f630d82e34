# A store without rows on one day blocked every job on that range

- **Found by** an independent test of the clients.
- **Symptom:** The job was refused with "lacks partition=2", although the dataset equaled the snapshot.
- **Cause:** A request could name only partitions with files.
- **Fix:** A site with files also gets, as empty ones, the partitions that only other sites have. An empty one may take a purged name.
- **Test:** `test_a_job_does_not_wait_for_a_day_on_which_a_site_has_no_rows`.
- **Cost:** A job no longer waits for a store whose day has not reached the table, so ingest a snapshot once its days are complete.
