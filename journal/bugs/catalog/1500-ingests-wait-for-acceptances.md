# During a restore, a replicated site's ingests wait for its acceptances

**Problem.** The [refusal of unchanged ingests](1401-retry-during-a-restore.md) tried to recognize late retries with a catalog that lacks the evidence.
Independent tests passed it with a new day beside a stale one, an [empty replacement and a lost key](1331-late-retries-during-a-restore.md).
Even a partition that the catalog has never had can be a late copy.

**Decision.** While a restore is unconfirmed, a site with several holders refuses every ingest until this leader has accepted all of them. They are the
recorded holders, the site's own node, the nodes with `replica_of`, and the ingesting one. The check precedes the command's first
record, and reads no input. The ordinary rules for retries then work on a complete catalog. A single holder's ingest records its lost commands itself.

**Alternatives.** Refusing until `confirm-restore` prevents the repeated ingests of step 4, so jobs could run without their rows. Keeping the old order
of unchanged partitions [loses other rows](1345-retry-beside-an-unknown-disk.md).

**Cost.** Such ingests fail with `conflict`, also with a new key and in datasets that have not changed since the backup. A new leader needs the
acceptances again. For a lost holder, the operator accepts an empty directory or confirms the restore.
No format changed.

**Tests.** `test_restore_acceptances.py`. The tests that need an ingest before another holder's acceptance now confirm the restore first.
