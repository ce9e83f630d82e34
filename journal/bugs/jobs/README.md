# Bugs: jobs and the job store

| Entry | Subject |
|---|---|
| [0660](0660-idle-synchronous-failover.md) | The promotion of a synchronous replica was reported as a restore |
| [0820](0820-assign-key-ignored-newest.md) | `assign --newest` with a used key returned the earlier job |
| [0821](0821-late-commit-duplicated-a-job.md) | One idempotency key gave two jobs after a late commit |
| [0822](0822-purge-omitted-a-damaged-job.md) | A purge did not list a job whose record was damaged |
| [0823](0823-running-job-after-a-fleet-change.md) | A running job did not resume after a relay was replaced or a site moved |
| [0824](0824-start-during-pg-dump.md) | A coordinator that started during `pg_dump` was not ready until the dump ended |
| [0825](0825-row-cache-behind-256-jobs.md) | The row cache missed a job that 256 others had followed |
| [0826](0826-range-with-a-dropped-partition.md) | A job was done without a partition of its range that had been dropped |
| [0827](0827-deleted-job-outlived-its-dependent.md) | A deleted job's coreset and pins stayed after its only dependent was cancelled |
| [0830](0830-retry-after-the-sites-changed.md) | A repeated request did not return its job after the sites had changed |
| [0831](0831-report-omitted-a-partition.md) | A damaged job store made a report omit a partition |
| [0902](0902-unreplicated-commits.md) | The leader reported commits that the synchronous replica lacked |
| [0903](0903-purge-during-dump.md) | A purge exited with 5 while `pg_dump` ran |
| [0904](0904-cancelled-replication-wait.md) | A commit whose wait for the replica was cancelled counted as durable |
| [0905](0905-undone-cancellation.md) | A cancellation that a failover undid left the job failed |
| [0986](0986-purge-during-dump-after-restore.md) | After `pg_restore`, a purge exited with 5 while `pg_dump` ran |
| [1041](1041-release-waited-for-a-dump.md) | A cancelled job was not released while `pg_dump` ran |
| [1042](1042-open-leader-change-before-the-confirmation.md) | Open: a new leader forgets a `site-retire` that preceded `confirm-restore` |
| [1043](1043-releases-starved-behind-a-silent-node.md) | Repeated releases kept those of later jobs from starting |
| [1081](1081-deleted-job-hid-its-dependents.md) | A purged row stayed in a job that neither the purge nor a deletion named |
| [1101](1101-warm-start-after-a-retirement.md) | A retirement sent the warm start back to the night before the outage |
| [1107](1107-repeated-recluster-request.md) | A repeated `recluster` request got `conflict` |
| [1114](1114-returning-site-after-an-assign-job.md) | A warm start from an assign job lost the segments of a returning site |
| [1160](1160-recluster-refused-after-a-revocation.md) | `recluster` was refused after a retirement or an accepted disk loss |
| [1165](1165-open-dump-before-the-leader.md) | After `pg_restore`, a purge failed during a dump that started before the leader |
| [1168](1168-restore-into-the-schema-of-a-role.md) | The documented `pg_restore` exited with 1 for a role with its own schema |
| [1241](1241-open-dump-fails-beside-a-deletion.md) | Open: `pg_dump` fails if a job's table is dropped as it starts |
| [1302](1302-open-restore-undoes-a-deletion.md) | Open: a restore returns a deleted job with purged rows |
| [1303](1303-open-rerun-after-an-upgrade.md) | Open: a rerun after an upgrade returns another coreset |
| [1360](1360-deletion-after-an-abandoned-commit.md) | A deleted job's result stayed after an outage of the synchronous replica |
| [1361](1361-listed-state-after-an-abandoned-commit.md) | A job was listed as cancelled, and then read as pinning |
| [1362](1362-leaked-postgresql-backends.md) | Server connections accumulated while the synchronous replica was down |
| [1363](1363-store-outage-charged-to-a-relay.md) | An outage of the job store counted as a relay's |
| [1364](1364-expired-rerun-beside-a-new-replica.md) | An expired rerun waited, and reported a healthy replica's disk as lost |
| [1480](1480-lost-jobs-exceeded-the-lock-table.md) | The results of many lost jobs were never erased |
| [2404](2404-rerun-after-damage-to-the-plan-source.md) | A rerun blamed the service for damage to its predecessor |
| [2405](2405-two-renewals-waited-for-each-other.md) | Two jobs that abandoned their plans waited for each other's relay memory |
| [2470](2470-new-key-in-a-busy-series.md) | A new key in a series returned the job of another key |
| [2472](2472-restore-ran-an-ended-job.md) | A restored job store ran a refused job again, and hid the lost nights |
| [2474](2474-deletion-after-a-failed-wait.md) | A deletion that committed late was applied only at the next restart |
| [2475](2475-pin-of-a-refused-job.md) | A job that was refused without a quorum kept its pin |
| [2476](2476-deleted-source-of-an-accepted-job.md) | Deleting a job refused its accepted rerun |
| [2478](2478-lost-jobs-on-a-full-store.md) | A restored job store on a full disk kept every coordinator from leading |
| [2806](2806-open-dumps-and-fragmented-pins.md) | Open: a dump beside a committing drop, and fragmented pins |
| [2905](2905-resumed-job-took-later-columns.md) | A resumed job took the columns of later rows |
| [2906](2906-concurrent-operations-failed-on-postgresql.md) | Concurrent operations failed on PostgreSQL |
| [2907](2907-deleting-two-jobs-changed-a-third.md) | Deleting two jobs changed a third job's result |
| [2908](2908-recluster-job-lost-its-rows.md) | Deleting a job took the rows of its recluster jobs |
| [2909](2909-pending-deletion-refused-an-accepted-job.md) | A pending deletion took the rows of an accepted job |
| [2910](2910-key-conflicted-after-a-retirement.md) | A keyed submission conflicted after a retirement |
| [2911](2911-series-stopped-after-an-end-during-its-result.md) | A series stopped after a job that ended while it committed its result |
| [2930](2930-dropped-rows-stayed-at-relays.md) | Dropped rows stayed at the relays after a series changed k |
| [2931](2931-idle-relay-kept-deleted-jobs.md) | A relay without sites kept a deleted job's rows |
| [2932](2932-subdirectory-stopped-erasure.md) | A subdirectory of `slices/` stopped a relay's erasures |
| [2933](2933-slices-outlived-a-reset-log.md) | Slices outlived a purge after the log was reset |
| [2934](2934-start-centers-kept-a-purged-row.md) | A relay kept a start center that was a purged row |
| [2935](2935-cancelled-job-kept-a-purged-anchor.md) | A cancelled job kept a purged anchor in the job store |
| [3043](3043-series-key-conflicted-after-the-upgrade.md) | A keyed series job with regions conflicted after the upgrade |
| [3044](3044-recluster-job-inherited-no-pin-after-a-retirement.md) | A recluster job inherited no pin after a retirement |
| [3045](3045-recluster-job-exceeded-its-budget.md) | A recluster job exceeded its budget of 0 bytes |
| [3261](3261-resumed-job-met-a-damaged-plan.md) | A resumed job met a damaged plan |
