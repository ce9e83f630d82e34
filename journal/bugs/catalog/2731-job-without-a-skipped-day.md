# A job was done without a skipped day

**Found by** a review of the documented limits. A window with a day that no site had was done on the other days. Without bounds, so was a day that at most half of the sites had.

**Cause.** Only a name that some site had, or without bounds most sites, could be late.

**Fix.** With a bound, `name_gaps.cc` takes the step of the dataset's dates or small counters, and the job waits for a skipped one. Weekdays that the dataset usually lacks are closed days.
Without bounds, sites that mostly use the majority's names wait for each other's dates.

**What failed.** Applying the second rule to every name: sites number batches at their own pace, so `batch2` at one site shows nothing. It needs a year in the name.

**What the input cannot decide.** A new dataset's first weekend, if both days were skipped; a site that missed the first nights, and a new site; a missing unnamed append; an empty directory whose export has not started,
and the empty directory that the manual has always prescribed for a day without rows. A drop is deliberate, and null is outside every range as in SQL.

**Cost.** A holiday without a partition, and a shop's first closed Sunday, now need an empty partition or `--allow-empty-sites`.

**Tests.** `test_missing_days.py`, `GapTest`, `VersionSelectionTest.JobWithoutBounds*`.
