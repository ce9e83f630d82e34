# An acceptance stayed refused after a restore and a disk's rollback

**Found by** a review of the code. One of 24 random sequences of 26 ingests, drops, rollbacks and restores ended in this refusal.

**Cause.** The drop or replacement that had freed an append's name was only in the job store and on the disk that was rolled back.
Without it, two holders seemed to have appended under one name.

**Fix.** A version that adds an unnamed partition stores a copy of the last removal of that name, with its original order and holder.
Never reusing a name was rejected: repeating a lost append would then change the jobs' results.

**Test.** `test_reused_append_name_is_accepted_after_a_restore_and_a_rollback_have_lost_its_removal`.

**Cost.** One removal in the manifest and the catalog for each reused name.

**Open.** In that random sequence, an accepted loss had freed the name, and the restore brought the lost rows back. No command
removed either append, so letting one win loses acknowledged rows, and a partition cannot be renamed. The refusal gives the remedy.
`test_append_that_reused_a_lost_name_is_accepted_after_the_lost_rows_return` is marked as expected to fail.

Reusing a lost name only for the same digest [counted rows twice](1200-repeated-lost-append-counted-twice.md), and was reverted.
One fix is untried: also give an append the free name of any lost append with its digest.
