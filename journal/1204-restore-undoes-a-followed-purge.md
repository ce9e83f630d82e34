# Open: a restore undoes a retirement's purge that one holder followed

**Found by** an independent test of recent fixes. A partition was ingested after the backup, and only one holder followed `site-retire --purge`. If
that holder was accepted first, the other returned the partition.

**Cause.** `followed_purges` leave no ordered removal in the catalog, so the other holder's unrecorded partition counts as a new ingest.

**Untried fix**, for lack of time to test it. Store a removal with the order of each followed purge at the acceptance.

**Test.** `test_followed_purge_of_rows_that_the_backup_lacks_outlives_a_restore`, expected to fail.
