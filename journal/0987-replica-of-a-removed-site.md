# Open: after a restore, the replica of a removed site blocks jobs

**Found by** an independent test of the fixes. The site was added, retired and removed after the backup.

**Cause.** An unknown site's replica blocks jobs, even if its version is empty. Without that rule, jobs silently omitted such a replica's rows, so it stays.

**Fix.** None was tried. Configuring the site again and retiring it ends the wait.

**Test.** `test_site_that_was_added_and_removed_after_the_backup_blocks_no_job` is expected to fail with a replica.
