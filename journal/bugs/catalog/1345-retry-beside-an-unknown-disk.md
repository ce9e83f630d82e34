# Open: during a restore, a late retry undoes the ingests of a disk that is accepted later

**Found by** an independent test of recent fixes. That disk is either a holder's newest, which had been replaced by an older one, or that
of a holder which the backup lacks.

**Cause.** Once the known other holders are accepted, an unchanged ingest takes a new order. The catalog cannot know of further disks.

**Tried.** Refusing it until `confirm-restore` closes both cases, but fails the history tests, which repeat ingests before the confirmation.

**Partly fixed.** An ingest now [waits for the acceptances](1500-ingests-wait-for-acceptances.md) of its own holder, the site's node and the nodes with `replica_of` too.
Two cases remain: an operator accepts an older disk before the newest, or the backup lacks a replica that was ingested with the API token.

**Tried.** Keeping the old order of a keyless ingest's unchanged partitions until the confirmation passes two of the three remaining test cases, but not
the replacement. It also lets a drop on the late disk remove rows that were ingested again and acknowledged:
`test_repeated_ingest_prevails_over_a_drop_on_a_disk_that_is_accepted_later` then ends without partitions.

**Untried.** A second order for each partition, which prevails over drops but not over other contents. That changes the formats of the catalog and the manifest.

**Tests.** Two cases of `test_retry_after_accepting_an_older_disk_undoes_no_ingest_of_the_newest` and one of
`test_retry_during_a_restore_undoes_no_ingest_of_a_third_holder` are expected to fail. The first test's `unaccepted` case and
`test_retry_undoes_no_ingest_of_a_configured_replica_that_the_backup_lacks` fail without the partial fix.
