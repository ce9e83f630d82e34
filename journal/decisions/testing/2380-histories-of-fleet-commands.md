# Histories of fleet commands, series and copies

The history checker covered no copies, `--all-sites` commands, appends, dataset deletions, or series with purges and restores.

| Option | Verdict |
|---|---|
| Add them to the `catalog` workload | Its timelines need each command's version, which an operation does not report |
| One writer per day, which repeats its command until it succeeds | Chosen. Each partition is then a register with one writer, and the check needs no search. Other days, late retries and the operations of killed commands still run concurrently |
| A run with random faults in CI | Its outcome depends on timing. CI has one scripted history and 35 edits of it, in about 25 CPU seconds |

A new partition has one copy until its transfer ends. The disk faults therefore suspend the changes, and wait until the region's
other disks have every batch. With a site timeout of 60 s, only an erasure or a restored job store may then fail a job.

Wrong guesses:

- The ID files contain integer IDs verbatim. They do not, so each batch's marker is also in its first row.
- Erased rows never return to a disk. A late retry stages them before it is refused, and the holder then collects them.
- Only a late retry exits with 8. A new command does too, if a retry of an earlier one names its partition meanwhile.

The first runs found that a purged name still needs `--if-version` after its dataset's deletion, and that an operation fails with
exit code 2 or 7 if its site's directory is emptied meanwhile. The workload avoids the first, and the rules accept the second.
