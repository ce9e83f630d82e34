# A repeated dataset deletion deleted later jobs

**Found by** an independent test of the core. A second deletion had removed the rows and kept the jobs.

**Cause.** The rules ran only for an entry that changed a site or the dataset.

**Fix.** [A retry has the position of its first attempt](../../decisions/catalog/2900-a-retry-has-the-position-of-its-first-attempt.md). Deleting a job is a change too, and the record says whether the command was to delete jobs.

**Test.** `test_repeated_deletion_keeps_later_jobs`.

**Cost.** `--delete-jobs` under the key of a deletion without it now exits with 8. An earlier release's deletion without a key that found no job does not count as having had the flag.
