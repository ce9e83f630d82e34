# A damaged key column hid a site's rows, or a purged job

**Found by** an independent test of the core. `coreset partitions` showed a site without rows. With a damaged key in
`catalog_partitions`, a purge omitted a job from `affected_job_ids`, or an ingest could not be recorded.

**Cause.** A row's checksum covered its value, but not the columns by which queries select it.

**Fix.** A site's value has its own dataset and name. The leader reads all sites at once and ignores their key columns, so that
damage has no effect. The value also has a checksum of the names and versions in its partitions' history. If they differ, a purge
revokes the partition in all earlier versions. A checksum of each row's key would not do: a query does not return a row with a damaged key.

**Tests.** `test_list_of_partitions_never_omits_a_sites_rows`, `test_purge_lists_the_jobs_of_a_partition_with_a_damaged_key`.

**Cost.** Three fields in job store version 3. After such damage, purges and acceptances at that site may revoke too many jobs.
`estimate` still reads the history unverified, for its forecast of cached rows.
