# An append counted stored rows twice

**Found by** independent tests of late rows, and a review of the manual. A file that had grown, a compaction of appends that were not consecutive, files that were split anew, and a CSV export with fewer digits were all added whole.

**Cause.** The catalog has checksums of whole files, so each new arrangement of the rows needed another rule.

**Fix.** The holder compares rows. Each stored file's header has a probe: its row with the smallest hash of the ID, or of the values. An append looks up each of its rows among the probes.
Only a file whose probe it has is read, and the append is refused without a new key if it has 15 in 16 of that file's rows. Rows match if their IDs are equal and one's values are a rounding of the other's. Without IDs, rounded rows must keep their file's order.

**What failed.** Equal IDs alone, since every night has the same shoppers. Any equal row, since inactive shoppers and zero vectors recur; a file of one row without IDs refused an ordinary append, so such a file needs 32 values.

**Limit.** An append with only part of a stored file is added whole, and objects of earlier releases have no probes. The catalog's checks remain for those, and for repetitions.

**Cost.** About 55 bytes of header for each file, in an optional field, and one lookup for each appended row.

**Tests.** `test_overlapping_appends.py`, `test_a_copied_file_that_has_grown_adds_its_earlier_rows_only_once`, `test_export_of_the_same_ids_with_fewer_digits_counts_once`, `test_compaction_into_two_files_beside_a_new_file_adds_no_row_twice`.
