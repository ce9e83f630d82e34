# Tables: compaction, purges and files of null vectors

An independent test compared labels and distances with the tables' own readers after overwrites, merges, compactions, restores,
schema and partition evolution. It found no wrong row, and these defects.

| Defect | Cause | Decision |
|---|---|---|
| Compaction, `ingest_table`, vacuum: the next job failed on a missing file. Until the vacuum, each call read the partition again | The same rows and IDs in another order keep the stored partition, whose files had left the table | A snapshot's order replaces the stored one. The partition's digest changes, as it already did after the vacuum |
| After a purge, every call failed at that site and asked for `--if-version` | Operations had no such member | `if_version`, by site. Waiving the check for tables would let an older snapshot restore erased rows |
| A file of null vectors was refused despite `--skip-invalid-rows` | It has no dimension | It reads as an empty file whose rows were skipped |
| `partition_filter` compared days with file names if no partition column was left, and kept all rows or none | Each file is then a partition | Refused |

Two cases are documented instead:

- A partition that moves between sites is refused if the receiver commits first, and a second call succeeds. An automatic repetition
  would also repeat the conflict that stops an older snapshot from undoing a concurrent newer one.
- A call with a literal `site` leaves the other sites unchanged, since each may have its own table. If the table was at another site and
  all its files have since been rewritten, the catalog cannot see that the rows count twice.
