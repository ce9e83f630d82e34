# A purge did not know a lost partition

**Found by** an independent test of the operator's tools. It said that the site never had it, although a done job held
its rows.

**Cause.** The name was looked up only in the manifest and among the current and purged partitions.

**Fix.** The catalog also lists the dropped, lost and revoked names.

**Test.** `test_purge_of_a_lost_partition_lists_the_jobs_that_hold_its_rows` and
`test_purge_at_a_holder_that_never_had_a_dropped_partition_erases_it`.
