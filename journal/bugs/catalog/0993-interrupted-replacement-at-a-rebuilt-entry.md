# The repair of a site's entry applied half of an interrupted replacement

**Found by** an independent test of the catalog's fixes. An `ingest --replace` was killed, another holder ingested a
partition, and the site's entry was damaged. After `site-accept`, the site had both the replaced and the new partitions.

**Cause.** [The repair](0976-acceptance-at-a-rebuilt-entry.md) takes a removal as applied if the history has a later order,
but still adds the partitions of its version.

**Fix.** The entry was the only record of the holders' versions and of each removal's order and cause, so any repair had to guess. Each
write now stores a copy in a second table, in the same transaction. A damaged entry is read from the copy, and jobs and ingests continue.

**Cost.** Job store version 4. Each entry is written and stored twice.

**Second fix**, for damage to both copies or from before the upgrade. A replacement whose new contents the history lacks was never applied, so the
repair applies its removal too. An ingest that kept a partition against it has its order on its holder's disk. The repair now stores
those orders even if an acceptance changes no partition; without that, the first version of this fix lost the kept partition.
Until that holder is accepted, the site lacks the partition.

**Tests.** `test_acceptance_applies_all_or_none_of_an_interrupted_replacement` and
`test_repair_spares_a_partition_that_was_ingested_again_after_an_interrupted_purge`.

**Third fix.** After a restore of a backup with that damage, the repair dropped a lost partition that a new holder had ingested again: any
order before the repair's time could precede a lost drop. The stored reservations now give that bound, and a record that a restore had lost stores
its reservation again. Tests: `test_restore_of_a_damaged_entry_keeps_lost_rows_that_a_new_holder_ingested_again` and
`test_repair_at_a_stale_holder_undoes_no_drop_that_was_accepted_after_a_restore`.

**Open.** If drops or purges had emptied the site and only a stale holder is accepted, its rows return. The history and that holder's disk
are the same after a retirement, which the acceptance must undo, so withholding the rows would delete acknowledged ones. Only the other holder's disk
tells the cases apart, and accepting it removes the rows. A third record of the cause would only move the limit to three damaged rows.
One case of `test_repair_at_only_a_stale_holder_keeps_a_purged_site_empty` is expected to fail.
