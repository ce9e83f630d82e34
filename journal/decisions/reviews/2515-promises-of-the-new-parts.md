# The promises of copies, connectors and dataset commands

Two independent tests listed what the manual promised for the parts that are newer than `bbe29959`, at commit `ef4b0cf`, and then tried to break each promise. Entries 2520 to 2589 have their finds.
Later checks of all promises include these.

## Core

| ID | Promise | Source |
|---|---|---|
| R1 | With `--copy-count N`, each site has N holders in its region, including its own node; rows never leave the region | docs/copies.md, introduction |
| R2 | `dataset show --wait-seconds` exits with 0 once no copy is missing, otherwise 3. A copy is missing if it is absent, damaged, or on a node that did not answer the last probe (at most 30 s old) | docs/copies.md, introduction and Repair |
| R3 | `--copy-count 0` stops all repair and removes nothing | docs/copies.md, settings |
| R4 | A job uses any holder with all selected partitions, with the same result; if one fails or is slow, the relay asks the next | docs/copies.md, introduction |
| R5 | Holders are in different failure domains where possible, and get all partitions, including those that only a job pins | docs/copies.md, Placement |
| R6 | A copy of a registered partition contains the rows; the source verifies its checksums and the target reads the rows back before it commits | docs/copies.md, Placement |
| R7 | A node notices an emptied directory or a changed file within seconds, and is refilled | docs/copies.md, Repair |
| R8 | Silent damage is noticed when a job reads the rows, or within a week | docs/copies.md, Repair |
| R9 | A node that is down or fails its transfers for `--dead-node-seconds` is replaced; when it returns it gets its own site's partitions, and the surplus copies are removed | docs/copies.md, settings and Repair |
| R10 | Drops and purges reach every holder, and abort transfers in progress | docs/copies.md, Repair |
| R11 | A manual replica counts toward the copy count and is never removed as surplus; two registrations of one path count once | docs/copies.md, Manual replicas |
| R12 | New rows can be appended only at a holder that has all of the site's partitions | docs/copies.md, Manual replicas |
| R13 | With copies, a dead node does not stop the night: jobs read another holder, and after 5 s an export, or an ingest whose paths contain `{site}`, runs at another holder | docs/nightly.md, Prepare the cluster; docs/cli.md, Commands for all sites |
| R14 | `export-labels` works at any holder that has the job's rows | docs/analytics.md, assign |
| R15 | While a site is down no acknowledged ingest is lost; a new host under the same name is refilled from copies | docs/runbooks.md, A site is down |
| R16 | IDs leave a site only in copies within its region | docs/security.md; README.md, Limits |
| E1 | `dataset delete` purges every partition at every site, and resets columns, series and copy settings | docs/data-versions.md, Deleting a dataset |
| E2 | It exits with 8 while a job or operation of the dataset is unfinished | same |
| E3 | Stored jobs keep their samples unless `--delete-jobs` is given; deleting the dataset erases a series' remaining centers | same, and Erasure |
| E4 | An earlier ingest can be repeated afterward with a new `--key`; an earlier purge still protects its name | same |
| E5 | A late retry of any command never undoes a later command or brings back purged rows | docs/data-versions.md, Retries; CHANGELOG.md, Operations |
| E6 | A series keeps its IDs after a purge deletes its last job; centers of segments below five rows' weight are not kept | docs/data-versions.md, Erasure |
| G1 | `--partition DAY --append` adds rows without rewriting DAY; jobs and labels count them as part of DAY; the next job includes them | docs/data-versions.md, Late rows; docs/nightly.md, Late rows |
| G2 | Appended rows are removed when DAY is dropped or gets other rows, and by `--replace` (and otherwise stay) | docs/data-versions.md, Late rows |
| G3 | An append without a new key adds nothing if the site has the same rows in any order; with a new key it always adds; the retry table applies, including purged names | docs/data-versions.md, Retries |
| G4 | A site without late rows needs only an empty directory | docs/nightly.md, Late rows |
| Q1 | At most `max_concurrent_jobs` run, plus one that needs at most a tenth of the computation of each | docs/configuration.md, Limits |
| Q2 | Submissions beyond `max_queued_jobs` are refused; a job waits while others fill the memory, and is refused if it would not fit alone | docs/configuration.md, Limits |
| H1 | With `--nested`, each segment is a union of segments of JOB, given by `parent_ids.npy` (and A5: `estimated_cost` is within ε) | docs/analytics.md, recluster |
| H2 | A nested job has no `model.cbor`, and cannot be used for `assign` or a warm start | docs/analytics.md, recluster |
| M1 | Near its memory limit a node moves large arrays to temporary files, in a relay's `directory` or beside the SQLite file; by D1 the result is the same | docs/configuration.md, Limits; CHANGELOG.md, Speed and size |
| M2 | k is at most 100,000; jobs with a large k·d and many regions fit in limited memory, or are refused | README.md, Limits; CHANGELOG.md |
| M3 | float16, bfloat16 and 8-bit rows are stored in their own width, with no effect on any result | docs/data-versions.md, Storage modes and Ingest |

## Clients and connectors

| ID | Promise | Source |
|---|---|---|
| O1 | Inputs, label outputs and roots may be `s3://` URIs. A prefix acts as a directory; one without objects is missing | object-stores.md, S3 |
| O2 | A URI with credentials, `.`, `..` or `//` is refused | object-stores.md, S3 |
| O3 | Parquet and `.npy` objects can be registered, and their ETags reveal changes | object-stores.md, S3 |
| O4 | A clustering job reads registered objects only when the sample index does not suffice | object-stores.md, S3 |
| O5 | An open object takes up to 32 MiB, plus 8 MiB per column | object-stores.md, S3 |
| O6 | A throttled or stalled request is retried seven times. Then a job waits for the site, and a local command exits with 5 | object-stores.md, S3 |
| O7 | An exported object appears only when it is complete | object-stores.md, S3 |
| O8 | The directory rules (unfinished writes, `_metadata`, shards, tables) apply to prefixes | input-formats.md, Directories; O1 |
| O9 | A job verifies every registered row that it reads, and fails with the file's name if it has changed or is missing. After a restore it verifies the file by reading it | data-versions.md, Storage modes |
| O10 | `export-labels` refuses to overwrite a registered input file | analytics.md, assign |
| T1 | `ingest_table` makes a dataset equal to a table's snapshot | object-stores.md, Delta Lake and Iceberg |
| T2 | A site reads only changed partitions, and drops those that have left the table or that `partition_filter` rejects | the same; the docstring |
| T3 | The call waits for all sites, names those that failed, and is safe to repeat. A retry never undoes a later command | the same; data-versions.md, Retries; `compute_key` |
| T4 | A partition that moves between sites may need a second call | object-stores.md |
| T5 | Only files that no retained job needs may be vacuumed (so others may be) | object-stores.md |
| T6 | `{COLUMN}` in `site` and `partition` is the file's partition value; without a spare partition column each file is a partition | object-stores.md |
| T7 | `snapshot_id` selects an Iceberg snapshot; `if_version` maps sites to versions; other keywords match `ingest` | object-stores.md |
| T8 | Renamed columns are found by field ID or physical name | object-stores.md |
| T9 | Refused: deletion vectors and delete files; non-Parquet, resized or too old files; Delta partition columns as features; unknown reader features; a constant `site` when another site has that part | object-stores.md |
| T10 | Rows that did not come from the table are removed only with `replace=True` | ingest.cc, `check_holds_only_table` |
| W1 | A copied value takes fewer than 4 bytes if the whole partition is exact in float16, bfloat16 or 8 bits | data-versions.md, Storage modes; CHANGELOG |
| W2 | The file format, the division into files and the storage mode affect no digest or result | data-versions.md, Ingest |
| W3 | `.bvecs`, `.fbin`, `.f16bin`, `.u8bin` and `.i8bin` are read, and can be registered. Truncated or joined files are refused | input-formats.md |
| W4 | The faster Parquet list reader gives the same rows | CHANGELOG; W2 |
| W5 | Null vectors are invalid rows, skipped and counted with `--skip-invalid-rows`; a partition of only invalid rows is refused | input-formats.md, Invalid rows |
| W6 | UUID IDs are read, as text | CHANGELOG; input-formats.md, Options |
| R1 | `site`, `partition_offset` and `partition_limit` page reports and partition lists; a negative offset counts from the end | api.md, Routes |
| R2 | `fetch --centers-only` omits the coreset; `report.json` marks a complete set; another job's results are removed | cli.md, fetch |
| R3 | `export-labels` takes an inclusive range of partitions; late rows count as part of their day | CHANGELOG; site_commands.py; data-versions.md, Late rows |
| R4 | Labels are the exact nearest centers; `file` and `file_row` name the input file and the row's index in it | analytics.md, assign |
| Y1 | The estimator takes S3 prefixes; `fetch_coreset=False` skips the coreset | python.md |
| Y2 | `fetch_output(scratch_directory=)` maps the points from a temporary file | python.md, Client |
| Y3 | The client follows the leader, and retries without creating a job twice | python.md, Client |
