# A quorum log that survives one rollback

## Problem

The catalog's single commit point is only as durable as its store. With the job store alone, copying its files back after
an ingest gave a done job on 300 of 600 rows, and nothing could notice. Raft does not help: it assumes that no disk is
rolled back, and the usual restore of a job store is exactly that.

## Design

Write and recovery quorums share two members, so one of them may have forgotten. An exhaustive model of up to 1.3 million
states fixed the rules before any code existed. The implementation departs from that design in these points.

| Question | Options | Choice |
|---|---|---|
| How a leader finds members | Addresses in the log; names only | Names. The transport and the certificates already require a configured node, and an unconfigured member is merely down |
| A backup is restored after an empty store has led at the same place | Stand by until `catalog-recover`; draw a new ID | A new ID. systemd starts a coordinator on the empty disk before any operator restores it, so this is the common order. The log records the store's location to tell it from a second store |
| Two job stores race to create the log | Any other first entry is foreign; only a finished creation is | The latter. The former leaves both stuck |
| A torn write or a damaged last record | Always a new ID; always truncate; two syncs per write; a header with the synced size | The header, which is written after the sync and not synced itself. A new ID after each power loss would cost a one-host cluster its quorum, and truncating would hide damage |
| Every replica is damaged at its start | Create a log; refuse | Refuse without `--accept-data-loss`. A damaged replica also keeps its valid prefix |
| When a commit gives up | A fixed timeout; only once failed calls leave no quorum | The latter, after 3 s. An import of 50 MB takes 20 s at 20 Mbit/s, and would never commit under a timeout of 10 s |
| Calls in flight per member | Several; one | One. A commit that meets a call waits for up to two round trips, but 100 concurrent entries take two calls, and replies cannot be reordered |
| A relay without `directory` | An error; a default | systemd's state directory, or else the configuration's. A default that changes acts as an erased disk, which is safe |

A change that removes a lost member may be committed by the survivors alone, but no client's entry is: with two members that would be
a commit on one disk.

## Tests

The production code runs on fibers against random schedules: three coordinators without a lease, cut links, lost,
delayed and repeated messages, full, erased and rolled-back disks, two job stores, and changes of members. The network and disks can imitate six
weakened protocols, and each loses a commit within 500 seeds.

- The schedules found a liveness bug at seed 6: a disk erased during the creation stopped every later start, since a creation needs all
  members. The rule for sets of up to three members became a rule for every set whose recovery needs all.
- My first schedules cut a relay off from all coordinators at once. Ranking logs by length alone then survived 8,591 seeds. With
  cuts per coordinator, longer uncommitted suffixes and two job stores, it fails at seed 26.
- A review found what the schedules do not reach: a backup whose member set is the job store alone, or becomes that by
  `--lost`, is a quorum by itself, and the recovery ended before a later member had answered. Such a recovery now waits for every relay.
- The job store's vote in a read first checked the lease with a row lock. PostgreSQL logs those, so each vote waited for the
  synchronous replica, and stayed behind while that was down.
- The file was first named `catalog.log`. Our own test reporter printed it as text, and a cleanup of `*.log` would have deleted it.

The twelve scenarios showed no violation in 5,000 seeds each. CI runs 100.
