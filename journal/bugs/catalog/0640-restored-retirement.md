# A restored retirement deleted the rows of a site that had returned

**Found by** an independent test of the operator's tools. A site was retired while down, the job store was backed up,
`site-accept` returned the site, and the backup was restored. The site deleted its rows, and a job was done with 500 of
1,500.

**Cause.** Neither the holder notifier nor the retention reply asked the restore detector.

**Fix.** Until `confirm-restore` the notifier calls no node, and the retention reply tells a holder to follow no drop,
purge or retirement. Withholding the purged list instead was rejected: `site-accept` needs it for a disk that is older
than a purge.

**Test.** `test_restored_retirement_deletes_no_rows_of_a_site_that_has_returned`, on SQLite and PostgreSQL.

**Cost.** A drop or purge reaches the other holders only after the confirmation.
