# A job takes its versions from one snapshot of the catalog

## Problem

Each site pinned its own newest version when the request reached it, and the job store only set a lower bound. Jobs ended
as done on wrong rows in eight reproduced ways, among them: 42,000 of 60,000 rows when data moved between two sites while
one was down; 30,000 of 40,000 under a standby with an old configuration; one site of four when the others had no version;
and rows counted twice after a lost disk came back.

## Options

| Option | Outcome |
|---|---|
| Keep pinning the newest version, and add a check per case | Not built. No check makes pins at different times consistent |
| Store each job's partition list | Not built. 22,400 entries a job at 800 sites, and a request of that size on thin links |
| Give each partition the range of site versions that have it | Chosen. A job stores one number, the range and a digest per site; the report and purges derive the list |

A job stores its versions under the lock that also answers a holder's question of what to keep. A collection therefore sees
the job, or the job sees the newer version; the pin files at the sites no longer decide anything.

The leader keeps the catalog in memory, since only it writes. Reading every job's record for each ingest's collection would
cost 800 times all records a night, so an index of the jobs' versions is in memory too.

## Wrong guesses

- **A site that is ahead of the catalog proves a restore.** An ingest that was killed between its local commit and its record
  looks the same, and would have blocked every job. A holder now reports its newest acknowledged version.
- **Version 0 lets any store follow.** The disk whose loss was accepted is such a store. The catalog remembers what an
  acceptance discarded until the holder's next commit.
- **The sites can reveal a restored job store.** Not when the one site that ingested is restored with it. The evidence must lie
  outside the backup: a commit count beside the SQLite file, and object IDs in PostgreSQL. SQLite's schema cookie also changes in
  a backup, but so it does in a `VACUUM`, and a file copy keeps it. A snapshot of everything cannot be detected at all.

## Cost

The release recorded the sites' newer versions by itself after a restore. That needs an operator now, because it is also how
swapped columns and reattached disks entered a dataset unchecked.

With 800 sites of 28 partitions, all processes on four shared cores, and 20 Mbit/s and 150 ms between regions: the first step
started 42 to 61 ms after the job's start in three jobs, and sent 25 KB to each region. Pinning took 0.52 to 0.54 s, three round
trips with the handshakes, and 1.85 s in the first job, in which the relays also connect to every site. 800 simultaneous ingests took 27 s
and 8.5 CPU seconds at the coordinator. The report, with 22,400 partitions, has 4.8 MB and took 0.3 s.
