# An outdated retirement log retired or erased a site that had been accepted since

**Found by** an independent test of the fixes for restores. A site was retired, accepted after a restore to a second volume, and
a newer backup was restored to the first. A job had 200 of 300 rows. After a retirement with `--purge`, the rows were erased.

**Cause.** The log on the first volume cannot know what happened on the second.

**Fix.** The log is removed. Comparing its entries with the backup's confirmed epoch was rejected: with an earlier backup, the first
volume is the same whether or not the site was accepted elsewhere.

**Test.** `test_restore_to_the_first_volume_retires_no_site_that_was_accepted_on_another`.

**Cost.** A restore [undoes later retirements](1040-restore-undid-a-retirement.md) again. No release wrote the log.
