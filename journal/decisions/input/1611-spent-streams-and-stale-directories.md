# Consumed streams and stale directories

## Streams

An `ingest_rows(reader)` that failed and was repeated committed an empty partition. A repeated `fit` continued after the batch at
which the first had failed. Arrow's stream interface cannot say whether a stream is at its start.

| Option | Result |
|---|---|
| Keep the temporary file for a retry | Hidden state on disk, and no help for `fit` |
| Refuse only empty streams | Misses a stream that is partly read |
| Mark a reader when it is passed in | Refuses the usual retry after a message about columns, which reads no batch |
| Mark it at its first batch, and refuse empty streams without `allow_empty` | Chosen. The second rule covers readers that other code has consumed |

A reader that other code has partly read cannot be recognized. Tables with a length, such as an empty data frame, need no flag.

## Directories

A directory with parts of an earlier, longer write gave 900 to 1,200 rows for 600. Comparing rows would need a full read and
would refuse legitimate duplicates, so only what the directory says of itself is checked: `_metadata`, shard counts, cache names,
commit markers, and files with IDs that have the same bytes. Shards are counted over the whole input, since `run` may spread one
series over sites. Row counts in `_metadata` are not compared: a complete overwrite under the same names is read correctly.
