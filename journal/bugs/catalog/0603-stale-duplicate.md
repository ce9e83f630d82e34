# An ingest was ignored as the duplicate of a stale partition

**Found by** an independent test of the storage layer. After another holder had replaced a partition, appending its old
file exited with 0 and added nothing. A review found the same for an unchanged directory, and that an empty input or
another directory replaced rows that only another holder had.

**Cause.** Duplicates, skipped files and the guards against accidental replacement were judged from the local manifest.

**Fix.** Only the partitions that are current in the catalog count as held, and the guards use the catalog's row counts.

**Test.** `test_append_of_rows_that_another_holder_replaced_is_not_a_duplicate`,
`test_unchanged_directory_is_not_acknowledged_after_another_holder_replaced_it` and
`test_holder_without_the_rows_does_not_replace_them_by_accident`.
