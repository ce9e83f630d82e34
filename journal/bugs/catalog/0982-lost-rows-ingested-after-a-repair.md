# A restore at a repaired entry dropped lost rows that were ingested again

**Found by** an independent test of the catalog's fixes. A partition's loss was accepted, the site's entry was damaged and
repaired, and a new replica ingested the partition after the backup. After the restore steps, a job was done with 101 of
1,101 rows.

**Cause.** The history shows a loss like a drop, and no holder had a removal that showed the ingest as later, so the
partition was [withheld](0976-acceptance-at-a-rebuilt-entry.md).

**Fix.** The first acceptance at a rebuilt entry stores the current order. No lost removal covers a partition from that order on.

**Test.** `test_restore_of_a_repaired_entry_keeps_lost_rows_that_a_new_holder_ingested_again`.

**Cost.** One field in a site's entry.

A backup from between the damage and the repair lacks that order, but has [the entry's copy](0993-interrupted-replacement-at-a-rebuilt-entry.md):
`test_restore_of_a_damaged_entry_keeps_lost_rows_that_a_new_holder_ingested_again`.

**Open.** If that backup has both copies damaged, its history does not tell the new rows from a stale replica's copy of purged rows.
That case of the test is marked as expected to fail.
