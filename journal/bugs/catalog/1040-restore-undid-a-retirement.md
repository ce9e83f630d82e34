# Open: a restore undoes a later retirement that no holder has followed

**Found by** an independent test of the operator's tools. The site's rows are in jobs again, even purged ones.

**Cause.** Every other change of the catalog is on a holder's disk. A retirement needs no holder, since it is how an operator removes a
dead site, and so may be only in the job store.

**Fixed in part.** A retirement's purge [outlives a restore](1204-restore-undoes-a-followed-purge.md) once one holder has followed it, or has returned the site.

**Attempt, undone.** Each retirement was also stored where a restore leaves it, in a file or a table of its own, and the next leader
repeated it. An independent test of that fix showed that it [erased acknowledged rows](1161-outdated-retirement-log.md), which is worse.

**Why no fix is left.** If the store's volume is lost, the backup and every holder's disk have the same bytes whether or not the
retirement ran, so no program can tell. A copy elsewhere, in a log or at another site, can miss the site's return, and repeating
the retirement then deletes later rows. Acknowledging a retirement only once a holder has it would make a dead site impossible to retire.

**Tests.** Expected to fail: `test_site_stays_retired` and `test_retirement_that_reached_no_holder_outlives_a_restore`.
