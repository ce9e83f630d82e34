# Suspected bugs that were not shown

| Lead | What was done |
|---|---|
| `predict` leaves an old output when it opens no file | Run: an input without files is refused, and an empty part replaces the output |
| A job is done while a site without rows holds a copy of another site's disk | Run: the job had exactly the other sites' 130 rows |
| A rerun is accepted without its initial centers | Run: with that blob removed, it fails with `data_loss` |
| A job waits for relay memory without a timeout | Run: with memory for one job and a site cut off, two jobs were queued behind a blocked one. Each was refused in turn, after its own timeout, with the site's name |
| The same rows without IDs at two sites count twice | Not changed: equal rows are valid data |
| Converting the centers to float32 can double their cost | Not changed: results are float64, and no float32 value lies between two adjacent ones |
| One-hot fields miss the cost limit above k = 2,048 | Run: cost ratios of 0.97 to 0.994 before any fix |
| FAISS on the exported coreset costs 1.029 times its run on all rows | Run: 0.991 to 1.004 over seven seeds, with equal initial centers |
| A short site timeout refuses a job during a takeover on a stalled link | Run: of 24 jobs, those with short stalls were done, and the others were refused with the relay's name, after up to 27 s |
| A hedged `assign` with four holders reaches its budget | Run: 35 jobs used at most 75% of it |
| A replica without the API token or `replica_of` cannot record an interrupted command, which delays a purge | Run: a bug, and [fixed](../catalog/1020-purge-behind-an-unrecordable-command.md) |
| After a restore, a killed append and its acknowledged repetition count twice | Run: a bug, and [fixed](../catalog/1021-repeated-append-counted-twice-after-a-restore.md) |
| A site does not listen after a restart | Run: seen in 3 of about 240 restores, and in none of 809 instrumented ones. No rows were lost. [Not reproduced](../faults/1240-site-did-not-listen.md), except by taking its port |
| `assign --newest` skips new zero vectors without `--skip-zero-vectors` | Run: each is counted and has the label -1, so no result is wrong |
| The nightly recipe accepts exit code 7, which hides an unknown site | Run: `ingest` and `export-labels`, which precede that step, both fail with the site's name |
| Two holders use one key for different rows if both reserve before either records | Run: a bug, and [fixed](../catalog/1540-two-holders-used-one-key.md) |
| A retry returns purged rows after `site-accept` has repeated a rollback | Run: a bug, and [fixed](../catalog/1541-retry-after-a-repeated-rollback.md) |
| An interrupted unnamed `--replace` survives a purge of its file | Run: a bug, and [partly fixed](../catalog/1542-purge-missed-an-interrupted-replacement.md) |
| The key of an append that was lost under release 6a70870 is refused for other rows | Run with that release: accepted after a lost disk, and refused after missing files. Not changed: that is the documented result for a used key, and the error asks for a new one |
| Accepting a disk without its newest manifest, and then retrying, loses rows | Run: no loss, with or without keys, replicas or an upgrade. With a restore too, it was a bug, and is [fixed](../catalog/1482-inferred-drop-on-a-diverged-disk.md) |
| A site's clock that steps back misorders commands | Run: no effect |

Not examined:

- Rows that keep the column moments unchanged can stay in the projection's null space.
- The labels of the run on 103 GB of Parquet ([0202](../../decisions/faults/0202-thirty-billion-rows.md)) were not verified on this code. All 20 million of a 5.2 GB file were right.
- `site-accept` may keep a registered partition whose `.ids` file is missing.
- Once, a keyed copy of a current partition was refused as replaced or dropped; and once, a relay exited with 0 without a known signal.
- Two of 308 chains of warm starts kept 5 and 10% fewer labels than before `compute_matching_factors`, which also scales cosine directions.
- On some weighted or cosine nights, an optimal matching of IDs would have kept over 12% more of the weight.
- In one request record, a partition ended with only one of its two holders.
- A recorded holder that was removed long ago may block the repeated ingests of a restore until `confirm-restore`.
