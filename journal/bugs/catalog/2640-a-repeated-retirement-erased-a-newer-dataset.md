# A repeated retirement erased a newer dataset

**Found by** an independent test of the fix. After `site-retire --purge`, `--undo` and an ingest into a new dataset, the repetition of the first command exited with 0 and purged 500 confirmed rows.

**Cause.** A retirement covers several datasets, but each looked for the earlier attempt in its own records only.

**Fix.** A command ID counts in all datasets of the request. So does an earlier retirement, for those in which the site got its first version after it.

**Test.** `test_repeated_retirement_keeps_a_dataset_that_is_newer_than_the_first_attempt`.

**Cost.** The record does not say whether a retirement had `--dataset`. After one that had, a retirement from all datasets needs a `--key` if the site has since begun to ingest into another.
