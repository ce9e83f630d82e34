# A warm job kept centers that a solution from scratch would have beaten

**Found by** an independent test of accuracy.

**Symptom.** With k = 512 and a quarter of the rows repeated, no night of a series solved from scratch, and the centers reached 1.023 times a cold job's cost.
A column in whole units gave 1.017, and structure inside segments 1.04.

**Cause.** Four searches predicted whether a solution from scratch could win ([1800](../../decisions/centers/1800-challenger.md)). Each generation of them missed another case.

**Fix.** Every warm job on changed rows also solves and refines from scratch. The searches, their baseline and its stored labels are deleted, about 1,600 lines.
The byte budget already had both refinements. Any cold job with a sampled coreset now leaves its centers at the relays, which only those with a baseline did.

**Recovery.** A job keeps the earlier centers unexamined only if the algorithm version is the same, so the first job after the upgrade compares them. Costs over a cold job's, on series that commit bbe29959 had run:

| Series | Its bad night | The next night | That night again | Again with another seed |
|---|---|---|---|---|
| The last row of a distant group was dropped | 9.40 | 1.0001 | 1.0000 | 1.0000 |
| Repeated rows | 1.0195 | 0.9999 | 1.0007 | 0.9987 |

The second store had `baseline` blobs. Its jobs were fetched and deleted, and the blobs went with them.

Within one version, another seed on the same rows still changes no center, as promised. Those centers have already been compared with a solution from scratch.

**Test.** `test_stationary_rows_with_repetitions_get_the_centers_of_a_cold_job_at_large_k` got 1.022 before.

**Cost.** `bench/nights --nights ordinary ordinary` ran three times on each of `ef4b0cf` and `4349fe1`, alternately, on an idle host with 32 cores. Every run passed its checks.
The second commit also has the new test of inherited plans and the rows' checksums, which were not timed separately.

| `nightly`, median (range) | Before | After |
|---|---|---|
| Third night, s | 4.01 (4.00 to 4.24) | 7.77 (7.70 to 8.02) |
| Its CPU time, s | 89 | 169 |
| Between regions, MB | 6.6 | 11.5 |
| Coordinator, MiB | 1,254 | 978 |
| Relay, MiB | 535 | 620 |
| First night, s | 31.2 (30.7 to 31.6) | 30.9 (30.8 to 31.3) |
