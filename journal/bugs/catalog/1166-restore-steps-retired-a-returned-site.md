# The restore steps deleted the rows of a site that had returned

**Found by** an independent test of the fixes for restores. A job had 200 of 1,300 rows.

**Cause.** The manual said to repeat each `site-retire` since the backup.

**Fix.** It exempts a site that has returned, and says how to repeat its purge.

**Tests.** `test_retirement_of_a_returned_site_is_not_repeated` and
`test_purged_rows_of_a_site_that_returned_on_a_new_disk_stay_purged` follow the new steps.
