# Open: during a restore, a late retry undoes the ingests of a disk that is accepted later

**Found by** an independent test of recent fixes. That disk is either a holder's newest, which had been replaced by an older one, or that
of a holder which the backup lacks.

**Cause.** Once the known other holders are accepted, an unchanged ingest takes a new order. The catalog cannot know of further disks.

**Tried.** Refusing it until `confirm-restore` closes both cases, but fails the history tests, which repeat ingests before the confirmation.

**Untried.** Also requiring the ingesting holder's acceptance, and keeping the old order until the confirmation.

**Tests.** `test_retry_after_accepting_an_older_disk_undoes_no_ingest_of_the_newest` and
`test_retry_during_a_restore_undoes_no_ingest_of_a_third_holder` are expected to fail, and have passing controls.
