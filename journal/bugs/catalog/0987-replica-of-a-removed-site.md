# After a restore, the replica of a removed site blocked jobs

**Found by** an independent test of the fixes. The site was added, retired and removed after the backup.

**Cause.** An unknown site's replica blocked jobs even if its version was empty, which its reply did not show.

**Fix.** The reply to a probe has the partition count. An empty replica blocks no job if its site has left the configuration,
and is retired or not in the catalog. One with partitions still does.

**Test.** `test_site_that_was_added_and_removed_after_the_backup_blocks_no_job`.
