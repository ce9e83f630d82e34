# A killed append that was repeated at another holder counted twice

**Found by** a review of the code, and reproduced on a local cluster. The catalog listed the rows twice, and jobs waited for a
holder with both partitions.

**Cause.** After a drop, the repetition took another name than the killed attempt, and the catalog compared only equal names.

**Fix.** An unacknowledged append is left out if another holder has since appended the same rows, with the same key if it has one.
Its retry then stores a copy of that partition.

**Test.** `test_interrupted_append_that_is_repeated_under_another_name_adds_its_rows_once`.

**Cost.** None.
