# An interrupted ingest's files outlived a purge or a second deletion

**Found by** a review of the manual.

**Cause.** A refused ingest removes its objects, but a killed one leaves them until the dataset's next synchronization, and nothing caused one.

**Fix.** Each `dataset delete` makes every holder synchronize, even if it changes nothing else. Each minute a site's daemon lists the objects that their view lacks, and synchronizes a dataset that had the same one a minute before, unless it has a writer. In a dataset with a copy count that covers only complete objects, since a synchronization would abort a slow transfer.

**Test.** `test_second_deletion_erases_the_files_of_an_ingest_that_was_interrupted_since`, `OnlyAnInterruptedIngestsObjectIsListedAsUncommitted`. The daemon's timer has no test.

**Cost.** One listing per dataset and minute. Neither case is listed as a pending purge.
