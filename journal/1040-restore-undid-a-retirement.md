# A restore undid later retirements

**Found by** an independent test of the operator's tools. If no holder had followed the retirement, its rows were in jobs
again, even purged ones.

**Cause.** Every other change of the catalog is on a holder's disk. A retirement needs no holder, and was only in the job store.

**Fix.** It is also stored where the restore steps leave it: in `FILE.retirements`, or in a PostgreSQL table of its own, which
no earlier dump has. The site's return removes it. A leader repeats the entries that a restored store lacks before it serves. The
result equals a backup that has the site as retired, so an outdated entry [deletes no rows](0640-restored-retirement.md) of a
returned site. A job checks its revocations at each stage, since the backup may have it as unfinished.

**Tests.** `tests/interfaces/test_restored_retirements.py` and `test_retirement_that_reached_no_holder_outlives_a_restore`.

**Cost.** A new stored format. On PostgreSQL, one small table per retirement and dataset stays. Acceptances run in turn.

**Open.** A restore to a new volume or database lacks the entries. If no holder had followed, every file then equals that of a cluster
without the retirement. `test_site_stays_retired_after_the_loss_of_the_job_stores_volume` is expected to fail.
