# The copy of an append survived the replacement that it overlapped

**Found by** an independent test of recent fixes. A job counted the append's rows twice, or read them after their purge.

**Cause.** The rule for overlapping repetitions skipped unnamed partitions.

**Fix.** It now refuses a superseded append too, if its key is used, or if it has none and its holder lacks one of the site's partitions.
The holder would have refused both had it started later.

**Test.** `test_copy_of_an_append_does_not_undo_an_overlapping_replacement`.
