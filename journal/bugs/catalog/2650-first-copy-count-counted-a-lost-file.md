# The first copy count counted a file that was lost long before

**Found by** an independent test of the fix. A replica's registered file was deleted while the dataset had no copy count. `dataset set --copy-count 2 --wait-seconds` exited with 0 at once, and the next replaced disk lost the rows.

**Cause.** Scans skip a dataset without copy settings, so the node confirmed its disk with a scan that had not covered the file.

**Fix.** A holder checks its files, and reports the lost ones, in the synchronization that first brings it the settings. A copy from before the settings is missing until its holder has confirmed them.

**Test.** `test_the_first_copy_count_does_not_count_a_file_that_was_lost_before`.

**Cost.** One check of each file, under the writer lock. Objects in a store that is unavailable at that moment are left to the next scan. No format changes.
