# The speed targets on one host, and what stands in the way

`bench/nights --nights ordinary ordinary` ran three times on each of `bc541f5` and `826c03f`, alternately, on an idle host with 32 AMD EPYC cores without AVX-512 VNNI. Every run passed its accuracy checks.
The changes between them are those of [3120](../centers/3120-cheaper-nightly-solver.md), [3140](../coreset/3140-provisional-coreset.md), [3160](../jobs/3160-round-trips-before-the-first-part.md), 3180 and [3250](../centers/3250-overlapping-the-solution-from-scratch.md).

| Median (slowest) | Before | After | Target | Limit |
|---|---|---|---|---|
| `nightly`, first night, s | 31.1 (34.7) | 28.3 (28.4) | 26, missed | 22.8 |
| `nightly`, second night, s | 7.75 (7.86) | 6.23 (6.38) | | |
| `nightly`, third night, s | 7.76 (7.85) | 5.53 (5.64) | 4.5, missed | 1.75 |
| Its CPU time, s | 172 | 127 | | |
| Between regions, MB | 11.5 | 10.0 | 12 | |
| Coordinator, MiB | 969 | 1,035 | 1,434 | |
| `embeddings`, first night, s | 44.0 (44.2) | 41.6 (42.2) | 39, missed | 34 |
| `embeddings`, third night, s | 10.7 (10.9) | 9.1 (9.5) | 5.5, missed | |
| One day's local ingests, s | 6.8 (6.8) | 4.4 (4.5) | | |
| One day's `ingest --all-sites`, s | Not run | 3.3 (3.3) | 4 | 1.2 |

The first nights carry 0.5 to 0.8% more bytes, and the coordinator and the relays take 4 to 13% more memory. `embeddings` needs 17.8 MB on an ordinary night.

On another idle host, a Zen 4 with VNNI, one chain of `bench/faults` took 27.6 s for its first night and 4.8 to 5.3 s for twelve ordinary ones, which changed 0.017% of the labels on average. Its nights with faults were cut off, so the slowest of those is not measured.

## What each group of changes gained

An earlier benchmark on a host of this kind had three runs each of two commits in between. Their third nights and first nights took:

| Commit | Has | Third night, s | First night, s |
|---|---|---|---|
| `069fb0a` | The overlap of 3250, the first provisional coreset and the batched kernels | 7.4 to 8.0 | 29.4 to 34.7 |
| `f3bcfeb` | Also the sites' seed cache, the early pin and the search on kept slices, which is gone | 6.7 to 7.2 | 28.5 to 29.9 |

So the overlap and the kernels alone gained nothing on 32 cores. The gain came with the solver's fewer iterations and the earlier parts, which were not timed apart.

## What stands in the way

| Ordinary night of `nightly` | Seconds | Obstacle |
|---|---|---|
| Until the first parts and totals have arrived | About 1.9 | Five round trips, and the sites' and relays' work between them |
| The solution from scratch | About 1.9 | It cannot start earlier (3251). A third of its time on 32 threads is serial or unbalanced |
| Its two rounds of refinement | About 1.7 | Each is a round trip, up to 0.7 MB on the link and a pass over 5 million rows. No bound allows skipping one |

These shares are estimated from the steps' times and from time stamps on a loaded host. On `embeddings` the night has the same number of rounds, but the relays take 130 CPU s for them, against 46.

A first night's link is full from 6.7 s on, and 26 s would need that at 4.5 s. The anchors, which every row is coded against, exist only after about 100 CPU s of seeding, counting and the pilot.
