# Assign, recluster and transforms as jobs

**Problem.** Labeling, solving again and standardizing need the promises of a clustering job: pinned versions, retries,
a byte budget, fencing, cancel and rerun.

**Decision.** Assign and recluster are kinds of job whose parameters name a done job. They reuse the life cycle and the
ledger unchanged. A transform is entry 0 of a site's log, so a restarted site rebuilds its sketches through the
mechanism that already restores its seeds.

| Choice | Rejected alternative and why |
|---|---|
| Centers reach a site in 256 KiB chunks, and the site says how many it holds | In the site's log, a catch-up sends all centers in one request: 200 concurrent calls with several copies of 5 MB each |
| The label file holds the IDs | Referring to the version's ID file loses them when that version is collected |
| A separate sketch step on all sites | Sketching at a site's first draw would put one scan into each seeding round |
| Skipped zero vectors leave the job's rows | Kept at the origin, they take a center that has no direction |
| Cosine centers are normalized and iterated on the calibrated coreset | Means of unit rows differ in length, so their nearest center is not the one of highest cosine |
| Results stay in standardized units | In original units, ε would not hold for a plain k-means solver on the coreset |

**Measured** with `bench/analytics --threads 4` on 4 sites, once each, on 32 Zen 5 cores at a load average of 70 to 100.
Wall times are therefore noisy; site CPU seconds are in parentheses.

| Seconds | 10,000 x 16, k = 10 | 4M x 256, k = 1,000 | 4M x 256, k = 5,000 |
|---|---|---|---|
| Plain job | 0.40 | 5.4 (2.9) | 31 (8.4) |
| Warm start | 0.43 | 6.0 (2.8) | 25 (8.4) |
| Standardized | 0.35 | 6.1 (6.5) | 20 (14.2) |
| Cosine | 0.27 | 9.4 (8.0) | 30 (10.5) |
| Recluster to k/5 | 0.14 | 2.6 | 10 |
| Assign | 0.27 | 2.0 (8.3) | 3.5 (30.3) |
| Export of one site | 0.10 | 0.17 | 0.12 |

One site with 40M x 64 generated rows peaked at 121 MiB of anonymous memory when standardizing, and 28 MiB in assign.
With 200 sites, k = 5,000 and links of 20 Mbit/s, assign took 5.2 s and sent 15.4 MB between regions, of which the
centers are 15.36 MB.

**A defect that this exposed.** With all relays killed during that assign, the job reported 648 MB, below the 1,049 MB
that it needs without faults. The transport had repeated the small request on a new connection, the restarted relay
answered, and the ledger never saw a failed call. A call now records that it was repeated; the same fault reports 1,647 MB.
