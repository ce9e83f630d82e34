# Open: a restore undoes later retirements

**Found by** an independent test of the operator's tools. If no holder had followed the retirement, its rows are in jobs
again, even purged ones.

**Cause.** Every other change of the catalog is on a holder's disk. A retirement needs no holder, and is only in the job store.

**Attempt, undone.** Each retirement was also stored where a restore leaves it, in a file or a table of its own, and the next leader
repeated it. An independent test of that fix showed that it [erased acknowledged rows](1161-outdated-retirement-log.md), which is worse.
It also lost the purge of a site that had returned on a new disk, and did not survive the loss of the volume.

**Tests.** Expected to fail: `test_site_stays_retired`, `test_retirement_that_reached_no_holder_outlives_a_restore` and
`test_purged_rows_of_a_site_that_returned_on_a_new_disk_stay_purged`, whose other case follows the manual's restore steps.
