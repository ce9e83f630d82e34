# Which jobs inherit, and what relays keep

A plan holds sketches and means of rows, a challenger holds traces of later nights, and a relay now has rows on its disk. A purge or a
deletion must reach all of them, but deleting last month's job every night must cost nothing.

## Lineage

| Option | Outcome |
|---|---|
| No inheritance after any purge of the dataset | One integer. But a company that purges the 90th day every night would never inherit |
| A list of partitions in the plan, and another in the challenger | Every step that stores state must maintain one, and a forgotten one leaks silently |
| **Each job records its plan source** | The catalog already keeps every job's selection, and the job store every record. One rule covers plan, challenger and slices |

The rule is conservative: the lineage continues through a job that planned anew because its plan was stale, and a purge of a day that came
after the plan also ends it. That costs one first night. The decision is stored with the pin, so a restart repeats it.

A rerun was first meant to inherit from its original. The shares of new rows and the slices' ages would then differ, and with them the
challenger. It has the original's source instead, which stays stored while the original does.

## Retention

| Option | Outcome |
|---|---|
| A file lists its partitions, and a purge names them | Misses the files that are coded against anchors from purged rows, and says nothing about deletions |
| A purge or deletion empties the dataset's files and cached entries | A nightly deletion would fetch 1.2 GB of rows and 132 MB of seeds again |
| **A file belongs to the job that used it last, and the leader sends the list of jobs that may have files** | One idempotent message serves purges, deletions, old windows and relays that were down |

The list travels with every release, and at once after a purge. A job's catalog index tells a relay whether the list predates the job. The relay
stores the list, so a running job cannot write back after a restart. The price of one owner: deleting the newest job of a chain also removes
the slices that it shared with its predecessor, and the next night fetches them again.

- The first list kept only the newest done job with the same parameters. A cold job beside a chain then removed the chain's files.
- The store first had a checksum per file. Slices and labels have their own, per block and in parallel, so that second pass over 2 GB went.
- Relays are listed among `pending_holders`, so that a script which waits for that list stays right. Sites' memory has a list of its own,
  since some of 800 sites are always down.

## Simulation

`simulate --chains` found no wrong result, and one failed job: on a full disk a relay replaces its session, and a concurrent call of the old one
answered `cancelled`, which is final. It now answers `unavailable`. The other reports were the checker's: `read_size_bytes` depends on what a relay holds, a job that may
not publish has an empty file for a moment, and a deletion is refused while a majority of the log's disks is full.
