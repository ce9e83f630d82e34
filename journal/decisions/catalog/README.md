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
