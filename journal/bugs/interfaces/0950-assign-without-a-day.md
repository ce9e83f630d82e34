# `assign --site --newest` was done without a day of the window

**Found by** an independent test of the clients. It labeled 6,000 of 9,000 rows at a site that lacked the middle day.

**Cause.** The required partitions came from the job's own sites, here only the late one.

**Fix.** An assign job also counts the sites of the cluster job behind its centers, for missing
partitions. Counting every site of the catalog was rejected: a mistaken name at an excluded, unreachable site would
block all jobs.

**Test.** `test_assign_at_one_site_waits_for_a_partition_that_the_clustered_sites_have`.

The first fix counted those sites for dropped partitions too. An independent test showed that a late, excluded site then hid a dropped day:
`test_assign_that_excludes_a_late_site_waits_for_a_dropped_partition`.

A mistaken name at a clustered site blocked an assign job that excluded that site. The job's record now tells `--exclude-site` from
`--site`, and such a site does not count: `test_assign_ignores_a_mistaken_partition_of_an_excluded_site`.
