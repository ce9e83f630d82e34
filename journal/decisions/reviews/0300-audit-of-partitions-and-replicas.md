# The audit of partitions, purges, replicas and the row cache

The auditor wrote none of the code. The history checker gained the workload `nights`; docs/testing.md has its rules and runs.

## New promises

| Promise | Checked by |
|---|---|
| A job reads its whole range, in each site's newest version, or waits for the late site | `complete_range`, `pinned_version`, `justified_failure` |
| An acknowledged ingest or drop is durable, and a drop spares pinned rows | `catalog_durable`, `rerun_identical` |
| A result depends on no holder, storage mode, order of ingests or cached row | `fault_free_identical`, whose reference has no replica and no cached row |
| A stale, empty or damaged holder never answers, and one usable holder suffices | `serving_holders`, `justified_failure` |
| A purge refuses and lists exactly the jobs with its rows | `purge_refuses`, `purge_lists` |
| It erases rows, IDs, index and labels at every holder | `purge_erases`, which searches the stores for markers |
| Erasure is complete once the listed jobs and their dependents are deleted | `purge_complete`, which decodes coresets and centers. It recognized purged rows in 91 jobs on the machines, and none of those remained |
| Chains of warm starts keep their quality while clusters change | `center_quality`, `start_job`, `stable_ids`; the largest cost ratio was 1.005 |

Not checked by histories: that all sites' versions come from one instant, the job store's files after a deletion, restores of
the job store, retirements, and a second attempt of the coreset step. Other tests cover those.

## Findings

| Defect | Found by | Fix |
|---|---|---|
| A site with registered Parquet files crashed: 10 times in one run of 53 jobs. Arrow's allocator takes the loading thread for the main one, and that was a connection's thread | `no_crash` | Load on a thread that never exits |
| A job hung without a blocked site, in 6 of 4,000 simulated sequences of nights. A dead holder's call took the whole byte limit in every attempt, so its replica's call was denied | The simulation | Call failing holders last |
| The digest and cost of `assign` followed the batches, and so the row groups. A rerun at another holder would fail as different | `fault_free_identical` | Sum per row |
| `site-accept` of a disk from before a purge returned the rows to jobs: 150 rows, not 50 | Reading | Acceptance applies the catalog's purges |
| An ingest of the contents that a stale holder had was acknowledged and ignored: 70 rows, not 100 | Reading | The record names those partitions |
| `recluster` of labels on newer rows reported their count: 98,999, with weights of 68,999 | Reading | It starts from the coreset's job |
| Cached rows survived a purge at a holder without those contents, and repeating that purge failed | Reading | Follow the command's intent |

Still open: a holder finds a job's rows by the digest of a whole partition list. One that was down during two drops never has
the list between them, and cannot serve a job that pinned it. Such a job waits for another holder or is refused.

Wrong guesses: a purged outlier does not survive as a center of later warm starts. Metered nights with replicas showed up to
10 kB more than the reports, in 4 of 14 jobs. Without replicas none of 28 did, so the excess is attributed to the requests that
carry drops to other holders, and metered runs have no replicas. The first `catalog_holders` rule also expected the rows of
registered partitions in the store, which has only their disposable index.

## Changed tests

| Change | Verdict |
|---|---|
| `encodings` counts every step again | As strict as the original. Its reference now runs without cached rows, and `times` has its original 80,000 rows again |
| Cosine on Unix times might be refused | Not needed, and removed. The dominant component rounds to 1 with almost no error, which the product's estimate now knows |
| The cap on the total budget at ε = 0.1 was deleted | Restored at 3.15 GB; it was 2.5 GB, and the budget is 3.12 GB |
| The cosine test's offset fell from 10⁷ to 10⁵ | Needed: at 10⁷ the unit rows are about one float32 value apart, so the job is refused |
| Larger budgets and reservoirs; bytes per site grow by the column moments | They follow from the design |
| The simulation no longer compares a stored part with its payload, and altered costs may end in a refusal | Needed: parts now include cached rows. The decoded result must still equal the reference's |
| Ledger, double-fault and stale-key tests | They assert the new mechanisms |

## Seeding's bytes on Unix times

The last runs violated `encodings` once, at 16.5 bits a value for k = 18 and ε = 0.1. Seeding took 459 kB of 565 kB, and two of 25
seeds exceeded the limit on those rows. After a correction the acceptance rate looks low, and thousands of exact candidates follow.

| Limit a round to 16 draws per seed | Most bits in 60 seeds | Seeding tests |
|---|---|---|
| Always | 9.9 | The draws' distribution gives z = 6.0 |
| After a round with a correction | 14.2 | Pass |
| Once there is any correction | 10.3 | Pass |

Algorithm version 6 uses the last. It changes results only for k below 218.

## Machines

17 machines with PostgreSQL; two remote regions at 8 Mbit/s, 60 and 100 ms, and 0.5% loss. The run preceded the fix of the hang.

| Fault at a site with a replica | Job time without | With | Digest |
|---|---|---|---|
| Its machine is destroyed; reruns of one job | 2.4 to 2.6 s | 5.8 s, then 3.9 s, then 2.6 to 3.0 s | Unchanged |
| Its daemon runs a tenth of the time; 6 million × 128 rows on three sites, three alternating runs | 5.7 to 6.0 s | 7.4 to 8.6 s | Unchanged |

Simulation seeds 0 to 15,999 passed there. With `--nights`, 3,865 of seeds 0 to 3,999 passed before the fix; the six that hung
and the 129 after them in their ranges passed with it.
