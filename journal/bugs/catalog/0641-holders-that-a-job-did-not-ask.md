# A job after a restore omitted the rows of holders that it did not ask

**Found by** an independent test of the operator's tools. A site that was empty in the backup was left out, and a job
was done with 500 of 2,500 rows. A review found the same for rows that only a replica had, and for a disk that was
rolled back and written again.

**Cause.** Only the holder that served a site's pin reported its acknowledged version, and only the numbers were
compared.

**Fix.** The pin step probes every other holder, and the reply has the store ID and commit time. A probe with a timeout
alone would miss a node that is down or slow, and a required one in every job would let any replica block jobs. So after
a confirmed restore each holder must answer once per dataset, which the table `verified_holders` records, and otherwise
a probe is optional. The messages name `--dataset`.

**Test.** `test_site_without_rows_in_the_backup_blocks_jobs_until_it_has_answered`, the two tests after it, and
`HolderCheckTest`.

**Cost.** One small call per further holder and job. A silent one delays the pin by about 0.5 s. After a restore, a
holder that is down blocks jobs even if its site has a replica.
