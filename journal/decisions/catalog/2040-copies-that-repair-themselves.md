# Copies that repair themselves

## Problem

A replica needed its own ingest on its own host, and a dead node could not be rebuilt from it.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Unit of placement | The site. A job already reads a site at one holder, so jobs, pins and purges needed no change | The partition: better balance, but every step of a job would split a site |
| Path of the rows | Through the region's relay, which both sites already trust, and which is the one place to limit a region's rate | Site to site: no shared bottleneck, but every site would accept every other, and need a rule for what each may read |
| What is sent | Verified rows, IDs, weights and positions. The target writes a new object and builds its index | The files: their checksums depend on the object's ID, and a registered object has none |
| The writer lock | Taken for each chunk. Any synchronization removes a marker file, which ends the transfer | Held throughout: an ingest or purge would wait for a slow transfer |
| Damage | A reversible flag on the copy. Jobs may still try it | Counting it as absent: a file system that was briefly unmounted would make the last copy unusable |
| Eviction | After the holders that stay have read all their objects | Trusting the catalog: a node can return with an empty disk before it has synchronized |
| Settings | In the log, so that a repair can be sped up without a restart | In the configuration file |
| A dead site's ingest | At another holder, if every path contains `{site}` | Any path: a holder would ingest its own local files as the other site's |

## Model

`copy_model_test.cc` runs the planner, catalog, transfer and scrubber on four disks in memory. 1,000 histories of 250 steps had 4,113 emptied
disks, 926 damaged files, 4,102 failed transfers and 1,197 purges during a transfer, without a lost row or a purged one at a holder that had
confirmed. Four weakened variants each fail within 19 histories: no verification before an eviction, no marker, no check that the partition is live, and evicted objects that stay live.

## Measurements

One region of 400 sites in 5 racks behind a link of 20 Mbit/s and 150 ms, 3 partitions of 2,000 rows of dimension 32 each, k = 200. One host
with 32 cores, whose load from other programs was 90 to 160, so wall times are noisy. One run each.

| Step | Wall time | CPU seconds: coordinator, relays, sites | Bytes between regions |
|---|---|---|---|
| First copies | 9.2 s | 3.4, 1.8, 14.1 | 0.72 MB |
| Job without copies | 4.9 s | 1.1, 2.6, 3.7 | 3.11 MB |
| Job with copies, twice | 9.4 s, 6.2 s | 1.0, 3.4, 4.2; 0.7, 3.6, 4.0 | 3.17 MB |
| Job during which 80 sites hang | 7.0 s | 0.7, 3.4, 3.5 | 3.17 MB |
| `export-labels` while they hang | 23.1 s | 1.0, 0.7, 29.9 | 0.05 MB |
| Replacing their copies, with `dead_node_seconds` 1 | 6.8 s | 2.6, 0.8, 10.1 | 0.39 MB |
| Evicting the surplus after their return | 6.5 s | 3.6, 1.0, 13.2 | 0.46 MB |

The export waits for two progress timeouts before it moves on. Copying 1 GiB of registered Parquet took 1.6 CPU seconds at the source, 1.3 at
the relay and 2.5 at the target, whose peak resident sizes were 74, 25 and 110 MiB.

Three runs of six nights on 8 real sites, with late rows, an emptied disk, a rack that was cut for two nights and 116 to 130 kills of random nodes each,
labeled every row once and ended with two copies. Under those kills a night without the rack took 33 to 67 s, and otherwise 1 to 11 s.

## What failed

- Two holders that had registered one file on shared storage counted as two copies. Registrations of one path now count once.
- Only a holder of all partitions could stand in for an ingest, so a node that died before its newest day was copied blocked its site.
- A job failed on damage that was repaired seconds later, and the repeated ingest of an unchanged directory skipped a damaged object.
- An ingest in the second before a daemon had noticed its emptied disk failed for good. The leader now repeats it.
- The rate limiter gave idle time no credit, so one stream, which reads and writes between its waits, reached 32 of 50 MiB/s. It now has 250 ms of credit.
- The site's own node was refilled first. After an emptied disk had got the night's partition, no holder had all partitions until that whole refill ended.
- A disk that failed every access could not take the lock that a report needed, so its copies counted as intact. Damage is now reported without it.
