# One day's ingest at 800 sites

**Problem.** The benchmarks ran one local `ingest` per site, and nothing timed the command of the nightly script, `ingest --all-sites`. It took 12 s for one day of `nightly`, and 131 s for a first window of 28 days.

All figures are from one 32-core host that other work kept fully busy, with 20 Mbit/s and 150 ms to three of the four regions. In the timed runs the cluster had the highest scheduling priority, and still only about half of the cores. `bench/whole-nights` runs the same commands.

| One day, 800 sites | Time, s | Between regions, MB | Coordinator CPU s | Sites' CPU s |
|---|---|---|---|---|
| `--all-sites`, before | 12.05, 12.42, 12.11 | 5.3 | 14.5 | 85 |
| `--all-sites`, after | 4.24, 4.10, 4.27 | 4.2 | 4.4 | 56 |
| Local commands with `--replace`, 256 at once, before | 9.62 | 10.4 | 11.2 | 140 |
| The same, after | 6.65, 6.96, 6.59 | 6.7 | 6.4 | 69 |

## What each change gained

| Cause | Change | Gain |
|---|---|---|
| Each site's command searched the same partition at every other site for a shared file, under the catalog's lock. Only operations do so | An index per partition name, built on demand and freed when no operation runs | The coordinator's 14 CPU s became 3.1 s, and 126 s for 28 days became 6.3 s |
| Each request opened a TLS connection | The coordinator keeps one connection of each site open | Two round trips for each request after the first; 3.9 MB of API traffic became 2.9 MB |
| A local ingest started 32 threads, which mostly spun | It uses the site's `thread_count`, as an operation does | With the previous change, 142 CPU s became 85 to 93 s |
| The leader asked a site to delete its oldest day while the site's own confirmation was on its way | It waits 2 s after a holder's own ingest | The daemons' 19 CPU s became 2 to 4 s, and 1.6 MB |
| `coreset` loaded Arrow's shared libraries at every start | Both programs load them on first use | `--version` takes 19 instead of 67 to 86 CPU ms. The sites' processes took 53 instead of 87 CPU s |
| Each reply of the job store's replica woke every waiting request | Only a commit or a confirmed round does | It was 15% of the coordinator's profile. The total did not change measurably |
| A remote ingest of just over 1 s missed the first poll, and waited 0.45 s for that poll's commit | The first poll waits 2 s | Seen in one trace of 16 sites; not timed by itself |

An ingest of Parquet or CSV files, and every export, still loads Arrow, so it gains nothing from the module. One Parquet file of 4,460 rows took 104 and 107 CPU ms, against 81 and 137 ms before; a `.npy` file 67 and 52 ms, against 114 and 106 ms.

An index of all current files, like the one for files with IDs, would hold 4.5 million entries at 200 files a site and day, so it was not built. Keeping every connection open was rejected, since idle commands of several datasets could then use up the coordinator's limit.

## The limit, and what stands in the way

A remote site needs eight round trips in sequence, or 1.2 s: the operation's commit, the call and its reply, TCP, TLS, the synchronization, the command, its commit, and the result's commit. With 16 sites the command takes 1.65 s.

- A log member has one call in flight, so a commit under load takes up to two round trips, twice per operation. Pipelining changes how a leader recognizes a replica that was rolled back, and was not tried.
- On one host, the 800 processes take 1.7 s of all cores. Generating and indexing the rows is 5% of that. A quarter is parsing the cluster's configuration of 230 kB, and most of the rest is starting and ending a process with 69 libraries. On separate hosts that is 65 ms, and no bottleneck.
