# A replica kept purged rows after the columns had changed

**Found by** an independent test of the catalog. After `--replace --purge` with other columns or without IDs, the replica
erased nothing and refused every command.

**Cause.** Its record's schema was compared with the site's, although it described no current row. The comparison between sites
had the same mistake.

**Fix.** Both compare a schema only if the record has current rows.

**Test.** `test_replica_follows_a_purge_that_changes_the_schema` and
`test_stale_replica_drops_a_partition_after_every_site_has_changed_its_schema`.
