# The repair of a site without partitions returned purged rows

**Found by** an independent test of the operator's tools. The only partition was purged while a replica was down, and the
site's entry was damaged. After `site-accept` at the replica and then at the first holder, a job had the purged rows.

**Cause.** The second acceptance did not apply its holder's purge to the site's partitions.

**Fix.** It does, [like its other commands](0976-acceptance-at-a-rebuilt-entry.md).

The rows were still in the catalog between the two acceptances. [The entry's copy](0993-interrupted-replacement-at-a-rebuilt-entry.md) now keeps the purge.

**Test.** `test_repair_of_a_site_without_partitions_returns_no_purged_rows` and `test_repair_at_only_a_stale_holder_keeps_a_purged_site_empty`.

**Open.** That interval remains if both copies are damaged. Withholding the rows was rejected: the history of such a
purge equals that of a retirement or a lost disk, whose rows an acceptance must return and the holder would then delete.
That case of the second test is marked as expected to fail.
