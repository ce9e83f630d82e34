# A removed node was listed as a holder

**Found by** an independent test of the operator's tools. Two nodes held each other's rows. After one was removed, the check before the removal of the other still passed.

**Cause.** The listing showed every holder that the catalog had recorded, whatever the configuration, the holder's region or the copy's damage.

**Fix.** It shows the configured nodes of the site's region that have an undamaged copy.

**Test.** `test_a_removed_node_is_neither_a_holder_nor_pending_in_a_purge` and `test_a_moved_holder_takes_no_site_along_and_deletes_its_copies`.

**Cost.** The listing no longer says which removed node's disk has a partition.
