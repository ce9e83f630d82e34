# A job without bounds was done although a site lacked a day

**Found by** a review of the documented limits.

**Cause.** Only a job with bounds compared the names of the partitions.

**Fix.** A site with named partitions is late if it has never had one that more than half of such sites have. Requiring
every name was rejected, since sites may use names of their own, and requiring those of all other sites would miss two
late sites. A site's own drop or accepted loss is deliberate. A day that at most half of the sites have is still read
where it exists; only bounds state which days a job needs.

**Test.** `test_job_without_bounds_waits_for_a_partition_that_most_sites_have`.

**Cost.** A site that joins later needs empty partitions for the earlier days, bounds, or `--allow-empty-sites`.
