# Deleting a job refused its accepted rerun

**Found by** an independent test of the core: 11 of 50 accepted `assign` jobs were refused when the next request deleted their source.

**Cause.** The deletion released the only pin on replaced rows before the accepted job had committed its own. The end of the retention period did the same.

**Fix.** The entry that releases a pin first pins the partitions of each accepted job that reads through it. A submission during that commit gets `unavailable`, which clients repeat.
Committing the pin at the submission instead would have left the gap open whenever the log has no quorum.

**Tests.** `AcceptedJobsKeepTheirRowsWhenTheSourceIsDeletedOrExpires`, `NoJobIsAcceptedWhileThePinOfItsSourceIsBeingReleased`.

**Cost.** None: the pin moves to an earlier entry.
