# After a restore, jobs omitted the rows of a returned site or of a new replica

**Found by** independent tests of the jobs and of the operator's tools. A site was retired in the backup and had returned
since, or a replica had its first ingest after the backup. `confirm-restore` ran without `site-accept` there. In the
first case the job was done with 500 of 1,500 rows.

**Cause.** A job probed only the sites of its specification, at the holders that the restored catalog listed.

**Fix.** After a confirmed restore, the pin step also probes the holders of retired sites, in any region; the job's
ledger counts those bytes against its unchanged budget. A `site-retire` after the restore stands in for their answers,
so a lost node does not block jobs for good. Every job probes the replicas that `replica_of` configures. A replica that
was ingested with the API token is in no configuration, so each node also lists its replicas once after a restore.

**Test.** The cases on retired sites and replicas in `tests/interfaces/test_restore_gaps.py` and
`tests/interfaces/test_backup_limits.py`.

**Cost.** After a restore, a retired node that is down but still configured blocks jobs until it is retired again,
removed or excluded. A dataset's first job makes one more call per node and per replica.
