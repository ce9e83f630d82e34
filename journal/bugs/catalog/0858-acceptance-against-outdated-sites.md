# A restore could not be completed after the columns had changed

**Found by** an independent test of the operator's tools.

**Symptom.** After a backup of the job store, two sites dropped their partitions and ingested other columns. After the restore,
`site-accept` was refused at each because of the other's old columns. Sites that exchanged files with IDs blocked each other too.

**Cause.** The catalog compared an acknowledged version with other sites' entries from the backup.

**Fix.** An acknowledged version that the catalog lacks is compared only with the sites that have changed under the
current leader, unless its loss was accepted. An ingest and a change of leader between the restore and the acceptance can then
leave a real conflict, so each job compares its sites' columns and files with IDs.

**Tests.** `test_sites_are_accepted_after_they_changed_columns_or_exchanged_files`,
`test_job_is_refused_if_a_lost_ingest_conflicts_with_a_later_one`.

**Cost.** A job's selection visits every selected file with IDs once.
