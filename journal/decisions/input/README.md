# Decisions: input files and sites

| Entry | Subject | Replaced by |
|---|---|---|
| [0033](0033-damage-during-jobs-and-collection.md) | Lost manifests, and sketch files that change during a job | [0240](0240-partition-store.md), in part |
| [0041](0041-float32-precision-check.md) | Refusing input that float32 cannot resolve | A [check in each job](../../../docs/architecture.md#numerics) |
| [0042](0042-arrow-readers.md) | Parquet and CSV through Arrow | [0280](0280-csv-quoting.md), [0281](0281-one-table-decoder.md), in part |
| [0045](0045-segment-store.md) | Segment store layout | [0240](0240-partition-store.md) |
| [0119](0119-users-files-and-mistakes.md) | Users' files and mistakes | |
| [0240](0240-partition-store.md) | One manifest, partitions named by their contents | |
| [0241](0241-parquet-in-place.md) | Ingest in one pass, and Parquet in place | |
| [0242](0242-purges-at-replicas.md) | How a purge reaches a replica | |
| [0280](0280-csv-quoting.md) | A strict CSV tokenizer | |
| [0281](0281-one-table-decoder.md) | One decoder for Parquet, Arrow streams and data frames | |
| [1600](1600-origins-before-rounding.md) | Rows are rounded to float32 only after an origin is subtracted | |
| [1610](1610-input-rules-on-structure-and-names.md) | Input is judged by structure and names | |
| [1611](1611-spent-streams-and-stale-directories.md) | Consumed streams and stale directories | |
| [2001](2001-narrow-rows.md) | Narrow rows | |
| [2060](2060-reading-object-stores.md) | Reading object stores | |
| [2061](2061-table-snapshots.md) | Registering a table's snapshot | |
| [2062](2062-dense-parquet-columns.md) | Parquet ingest without levels | |
| [2110](2110-table-maintenance-and-purges.md) | Tables: compaction, purges and files of null vectors | |
| [2772](2772-equal-files-with-two-readings.md) | Equal files that need different readings |
