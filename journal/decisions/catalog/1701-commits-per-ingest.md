# Commits per ingest

**Problem.** With the catalog log, the ingests of an ordinary night of `bench/nights` took 15.5 s instead of 5.3 s. Their CPU
time was unchanged. The benchmark runs one ingest per core, so 800 sites take 25 times an ingest's latency.

An ingest waited three times for the 150 ms links:

1. Its first request changed nothing, but waited for all entries in flight, including those of other sites.
2. Its command.
3. The confirmation that it had deleted the oldest day.

The first now waits only for entries of its site and of jobs, and replies with the committed position. The third is answered
before its commit, unless it covers a purge; if it is lost, the leader notifies the holder. Omitting it would cost 800
notifications through the relays. The two changes were measured only together.

Median seconds per ingest, with 64 sites, 28 partitions of 1,000 rows, and a host at a load of about 130 on 32 cores. Each cell is one run.

| | First night, 8 at once | Ordinary, 8 at once | First night, 4 at once | Ordinary, 4 at once |
|---|---|---|---|---|
| f3085ca | 0.47 | 0.39, 0.30 | 0.25 | 0.20, 0.17 |
| Before | 0.83 | 0.98, 0.97 | 0.65 | 0.82, 0.81 |
| After | 0.85 | 0.49, 0.47 | 0.65 | 0.46, 0.49 |

**What remains.**

- A member has one call in flight, so a commit under load takes up to two round trips. Pipelining would make it one.
- A holder's first ingest commits its record before it writes, so that a purge finds it. It also syncs a header per partition,
  and took 190 to 220 ms of CPU time instead of 150 ms.
- A small ingest takes 83 ms of CPU time, and `coreset --version` 57 ms: the program links about 135 shared libraries. The
  coordinator takes 10 ms per ingest, against 17 ms in f3085ca. So process starts bound 800 ingests on one host.
