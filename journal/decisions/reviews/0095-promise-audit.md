# A second audit of the promises

## Problem

The manual says that every kind of job keeps the promises under faults, but the [history checker](../testing/0070-history-checker.md)
ran only plain jobs. The promises were listed again from the manual, without reading the services' code.

| Promise | Checked by |
|---|---|
| The README's five; idempotent submit and ingest; state order; site timeout; no crash | The existing rules, now on every kind of job |
| `assign`: exact labels, distances, sizes and cost; labels synced before the job is done; none for a job that is not done | New rules |
| Warm start: matching centers keep their ID; `drift` | New rules. With both transforms at once, only `previous_cluster_sizes` and identity with the fault-free run |
| `recluster`: the source's coreset, no bytes, no dependence on a site | New rules |
| Standardization and cosine distance: means, scales, unit centers, ε in the transformed units | New rules |
| Any done job can be the source of another | The workload draws sources of every kind |
| Quality of the centers, warm start's 0.5% rule, the adversary's center sets | Not in this checker |
| Zero vectors, ID columns, ties, registered files, retention, full disks, credentials, file formats | Not in this checker |

## Decisions

- Labels are exported after the final restart, on the site's host, and the history holds their digest. The fault-free
  cluster exports its own, and those are compared with NumPy. Exporting right after the job would not test durability.
- A site may lack labels only if its disk was swapped during the job, or was replaced for good afterward.
- New kinds replace plain jobs in the workload, so the default test has as many jobs as before.

## Results

| Run | Jobs (done) | Done `assign`, warm start, `recluster` | Faults | Largest cost error | Violations |
|---|---|---|---|---|---|
| 0ddee30, one host, seeds 951 to 957 | 222 (163) | 29, 23, 18 | 1,470 | 0.49% | 0 |
| 0ddee30, 20 machines, PostgreSQL | 126 (101) | 18, 13, 15 | 9 | 0.44% | 0 |
| cb633c7, one host, seeds 961 to 968 | 200 (155) | 20, 32, 11 | 605 | 0.46% | 0 |

Odd seeds use SQLite and even ones PostgreSQL; seed 957 is metered. The machines and links were those of 0070. Their faults
were power loss (all sites twice, a relay, the standby, the database), two one-way partitions, and the destruction of a
relay's and of the leader's machine. The standby led 4.8 s later. Every machine lost power before the audit.

Seeds 954 and 957 took 7 to 8 minutes instead of 1 to 2: a job on a version that `site-accept` gave up waits for its whole
timeout. In seed 954 one such `assign` job reached its byte budget after 25 faults of the leader or the database.

Two mistakes were in the new checker code: the summary divided by a `recluster` job's budget of 0, and a test expected
`assign` to inherit its source's site timeout instead of the default.

## Review of three changes to fault tests

| Change | As strict as before? |
|---|---|
| The release allowance after a coordinator's restart (0070) | No. The case is real, but the allowance is 65,536 bytes on each counter, where the measured release was 15,770 in total and 7,173 between regions. An undercount of up to 58 KB between regions, about all of a small job's, passes in that window. The simulation's byte rule omits releases exactly and has no allowance |
| The session exemption in the simulation (0065) | No, and wider than "exactly that case". It skips the whole node, sites too, for any number of sessions of any job, once a call of an old epoch is sent to it. It applied to 7 nodes in the first 300 seeds, and none of them held a session. It cannot hide a wrong result |
| The simulated connection pool (0065) | Yes. No invariant or limit changed, and the model is consistent with real processes: with two relays in all and one paused, a coordinator closed 16 of its 21 sockets at the first timeout |
