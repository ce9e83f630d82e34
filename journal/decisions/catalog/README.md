# Decisions: catalog, partitions and copies

| Entry | Subject |
|---|---|
| [1590](1590-one-commit-point.md) | One commit point for the catalog |
| [1640](1640-a-quorum-log-that-survives-a-rollback.md) | A quorum log that survives one rollback |
| [1650](1650-immutable-objects-on-a-holder.md) | A holder keeps immutable objects, and decides nothing |
| [1660](1660-jobs-on-the-catalog-log.md) | Jobs on the catalog's log |
| [1661](1661-partition-bounds-by-value.md) | Partition bounds compare by value |
| [1670](1670-importing-earlier-catalogs.md) | Earlier catalogs are imported once, and their rows stay in place |
| [1700](1700-copies-that-differ-only-before-rounding.md) | Copies that differ only before rounding |
| [1701](1701-commits-per-ingest.md) | Commits per ingest |
| [1841](1841-points-and-dates-in-partition-names.md) | Points and compact dates in partition names |
| [2040](2040-copies-that-repair-themselves.md) | Copies that repair themselves |
| [2041](2041-late-rows-and-deleting-a-dataset.md) | Late rows, and deleting a dataset |
| [2201](2201-ingests-and-pins-after-years.md) | Ingests and pins after years |
| [2440](2440-operations-in-the-log.md) | Operations are ordered by the catalog's log |
| [2441](2441-one-file-at-several-sites.md) | How an operation recognizes one file at several sites |
| [2502](2502-recovery-asks-the-other-relays.md) | A recovery asks the other relays |
| [2503](2503-heartbeats-of-the-log.md) | The leader calls idle members every 20 s |
| [2504](2504-the-log-names-the-job-stores-server.md) | The log names the job store's server |
| [2505](2505-no-results-without-a-recovery-quorum.md) | A new leader serves no results without a recovery quorum |
| [2533](2533-the-catalog-orders-a-tables-ingests.md) | The catalog orders a table's ingests |
| [2548](2548-a-copy-counts-while-its-holder-confirms-it.md) | A copy counts while its holder confirms it |
| [2654](2654-a-substitute-cannot-confirm-empty-input.md) | A substitute cannot confirm that a site has no rows |
| [2704](2704-identity-of-a-sites-directory.md) | The identity of a site's directory |
| [2707](2707-no-witness-of-a-commit-that-every-disk-has-lost.md) | No witness exists of a commit that every disk has lost |
| [2737](2737-shared-files-and-partial-mirrors.md) | One file at all sites, and a mirror with some of the files |
| [2830](2830-the-log-removes-attachments-and-keeps-its-entries.md) | The log removes attachments, and keeps its entries |
| [2900](2900-a-retry-has-the-position-of-its-first-attempt.md) | A retry has the position of its first attempt |
| [2963](2963-a-missing-volume-needs-consent.md) | A job store under a missing volume needs consent |
| [3180](3180-one-days-ingest-at-800-sites.md) | One day's ingest at 800 sites |
| [3181](3181-the-nights-other-commands-at-800-sites.md) | The night's other commands at 800 sites |
