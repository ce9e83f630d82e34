# A restored job store ran a refused job again, and hid the lost nights

**Found by** an independent test of the operator's tools. A backup had a job that waited for a late site, and was later refused. After the restore it ran, became its series' last job, and hid two lost nights.

**Cause.** The end of a job without a pin was only in the job store.

**Fix.** The end is [an entry of the log](../../decisions/jobs/2473-ends-of-jobs-in-the-log.md). A job also records how many results its series had at its submission, and is refused at its pin if there are more.
That covers a job of a job store that another one has replaced for some nights.

**Tests.** `test_cancelled_job_of_a_backup_stays_cancelled_and_hides_no_lost_night`, `JobsThatEndedAfterABackupKeepTheirEnds`, `JobOfAnotherJobStoreDoesNotFollowLaterJobsOfItsSeries`,
`SeriesContinuesAfterARestoreThatLostOnlyACancelledJob`.

**Cost.** See the decision. The entry and the job's record each gain a field.
