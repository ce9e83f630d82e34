# A late retry without a key undid a replacement

**Found by** a review of the code. The manual admitted it.

**Cause.** Such a retry equals a deliberate return to the earlier contents, and the default chose the reading that
deletes rows.

**Fix.** The catalog remembers each name's earlier contents and each `--replace`. An ingest that would put them over
newer rows needs a new `--key`. An accepted loss forgets the affected entries, so that lost ingests can be repeated.

**Test.** `test_late_retry_undoes_no_replacement` and `test_late_retry_of_a_replacement_drops_no_later_partition`.
`test_stale_holder_replaces_a_partition_with_the_contents_that_it_has` now passes a key.

**Cost.** Going back to earlier contents needs a key. Contents that were replaced before the upgrade are not remembered.
