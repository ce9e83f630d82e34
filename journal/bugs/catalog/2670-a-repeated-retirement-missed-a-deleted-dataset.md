# A repeated retirement erased a new dataset after the earlier one was deleted

**Found by** an independent test of the fix. After `site-retire --purge`, `--undo`, `dataset delete` and an ingest into a new dataset, repeating the first command purged the new rows.

**Cause.** Only the deleted dataset had a record of the first attempt, and the request's datasets omit it.

**Fix.** `check_not_superseded` also searches the datasets that were deleted.

**Test.** `test_repeated_retirement_keeps_a_dataset_that_is_newer_than_the_first_attempt`.

**Cost.** After such a deletion, a retirement from one newer dataset also needs a new `--key`. No format changes.
