# After a restore, jobs omitted a site that only a replica served

**Found by** an independent test of the fixes. A site had its first ingest after the backup, and its node was then lost
and removed from the configuration. After the restore, jobs were done with 300 of 800 rows.

**Cause.** The replica's node listed it, but the leader ignored the reply, since it knew no region for that site.

**Fix.** Such a reply blocks jobs like any other unrecorded version.

**Test.** `test_replica_of_a_site_that_the_backup_and_the_configuration_lack_blocks_jobs`.

**Cost.** `site-accept` refuses an unknown site, so the site must be in the coordinator's configuration for that command.
