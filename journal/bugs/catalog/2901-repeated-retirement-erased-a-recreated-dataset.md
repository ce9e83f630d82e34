# A repeated retirement erased a recreated dataset

**Found by** an independent test of the core. The dataset was deleted before the first attempt, and used again after it.

**Cause.** The first attempt had no record there, and the site counted as older because of its versions from before the deletion.

**Fix.** [A retry has the position of its first attempt](../../decisions/catalog/2900-a-retry-has-the-position-of-its-first-attempt.md). It counts in every dataset that the site joined, or joined again, after it.

**Test.** `test_repeated_retirement_keeps_a_dataset_that_was_deleted_before_the_first_attempt`.

**Cost.** None.
