# One commit point for the catalog

## Problem

A command committed to its holder's manifest first, and the catalog merged the holders' histories by a clock-based order. A
disk could not tell whether its last version was refused, interrupted or acknowledged, and after a restore the catalog
inferred its lost history from the disks. 39 of 70 known issues had that cause. Fixing them singly (1500 to 1584) grew
`catalog_site.cc` from 327 to 878 lines and lengthened the list; five fixes had to be undone because they lost rows.

## Options

| Option | Result |
|---|---|
| The job store is the only truth, and disks hold objects | Removes the second commit point, but a restore still loses acknowledged ingests and purges |
| The same, and each holder keeps its site's log for recovery | One holder is the write quorum, so a recovery needs all holders |
| etcd or embedded Raft | Assumes that no member is rolled back, which is the very fault to survive |
| Synchronous PostgreSQL across regions | `pg_restore` replicates the rollback, and SQLite gains nothing |
| **One log on a quorum of the job store and relays** | Chosen. A restored job store is a lagging replica |

The catalog is the replay of that log (`src/catalog/state`), and a command is planned by a pure function
(`src/catalog/commands`). Entries hold effects, so no later release decides anything again.

## Decisions inside the design

| Question | First plan | Built | Why |
|---|---|---|---|
| A partition's ID | Its entry's index and position | A number per site | A window of 28 days is one run of two integers, in a pin and on the thin link |
| A site's version | Counts every entry that touches the site | Counts changes and purges | A replica's copy or a retry would change the number that users pass to `--if-version`. The check against concurrent commands uses log indexes, so it still sees commands without effect |
| An object's ID | 128 bits | The 64 random bits that already name its files | IDs are compared only within one site's dataset, and the migration renames nothing |
| A key with another fingerprint | Refused | Refused only if it would change something | An imported partition and its fresh copy have different checksums, and a command whose effect holds can do no harm |
| Listings while a commit waits | | Two states, planned and committed | Commands are planned against queued entries, so they commit in one batch, and a cut region can still list and fetch |
| A second object of one partition at one holder | Deleted by an effect | Dead only once the disk's view names the later one, and no pin covers it | With an effect, a disk that was restored to the earlier object would lose its only copy. A first rule spared it only for earlier pins, and a recorded job then failed on a missing row file; the likely cause is that it was pinned between the commit and the deletion |
| A holder's confirmation | A request of its own | Inferred from a listing without dead files, up to that listing's watermark | A delayed listing then claims nothing about later entries |
| Which of two concurrent commands wins | Refuse the one that commits second | Refuse it only if it started no later | Ingests that queue for one writer lock were refused. A waiting one now commits an empty entry, which orders the two starts |
| A round for an ingest's first request | Always | Only for a refusal | It made an ingest two round trips longer than before: 0.51 s against 0.12 s at 200 ms |
| Fingerprints of imported replacements and drops | Uploaded by the holders | Derived from the imported versions | The oldest format never stored them |

## Checks

`catalog_model_test.cc` runs the production leader under random histories of 400 steps with three holders, named partitions
and appends. 25,000 histories within the fault limit and 25,000 with rollbacks of the whole log showed no violation. Each of 12
weakened rules gave one within 175 seeds: the fingerprint, key, revival, base, `--if-version` and purge checks, final bindings,
touching names without effect, pins, refusing to pin dead rows, and both watermark checks.

The test found one fault in the design, at seed 79. An append whose name was taken rebuilt its index and sent the same object
again. A disk backup from between the two requests then held a bound object with the wrong name. The catalog now aborts the
object when it demands another name, so the header of an object never changes.

A violation at seed 426 was the oracle's: after a rollback of the log it forgot that a later object had superseded the deleted one.

The ported process tests found what that model lacks: a purge missed a former append of the same rows in other files, and a purge of an
empty partition deleted the other partitions' labels. Letting rows that a purge had kept return without `--if-version` was tried and undone:
three recorded histories then broke the documented rule for purged names.

The cluster simulation runs the production log, with power losses at relays. Its purge scenario restores the job store, a relay's log or
a holder's disk, or erases that log, at a random fault point of each of 300 seeds.
