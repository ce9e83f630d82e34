# Extending the history checker to the remaining promises

## Problem

The promises were listed a third time from the manual, before reading any code. [0095](../reviews/0095-promise-audit.md) had left
several unchecked, and nothing showed that a job under faults had used the lossy encodings: the summary counted sampled
jobs, which may still travel as float32.

| Promise | Before | Now |
|---|---|---|
| Modulo-coded reservoirs, quantized coresets | Assumed; one Gaussian data set with d = 64 | `encodings` measures bits per value on the fault-free twin. A second data set, d = 96, has low-rank clusters, outliers and duplicates |
| Centers as good as one machine's; `estimated_cost` | Only without faults, and only Euclidean | `center_quality`, `cost_error` |
| Bytes are exact unless flagged; the links sum to the total | At least the emulator's count | `byte_count` |
| The result ignores threads, instruction set and storage mode | Separate tests | The reference has 3 threads, AVX2 and copied files only |
| Ingest is safe to repeat without a key; a key with other rows is refused | Unit tests | `ingest_once` |
| IDs in labels, zero vectors, constant columns | Only without faults | `labels_exact`, `zero_vectors`, `transform` |
| Pins and label files stay for done jobs and go for others | Simulation | `done_retained`, `released` |
| Deleting a job changes no other | New | `deleted`; sources are deleted while their dependents run |
| Sequence numbers, list order, the limit of four jobs; only a done job is a source | Unit tests | `job_order`, `job_limit`, `source_inherited` |
| A slow node does not block; a sketch may be overwritten in place | Unit tests | New faults |

Still outside this checker: the adversary's center sets, warm start's 0.5% rule, ties, fewer distinct rows than k,
retention, full disks, credentials, CSV, and the start order of queued jobs.

Faults at random times began once during `sample` in a run of 40 jobs, because site links are not throttled. A fourth driver
now waits for a short step and then kills a node: 16 times during `sample` of an encoded job in a run of 100.

## Defects found

| Rule | Defect | Fix |
|---|---|---|
| `center_quality` | A cosine job with k = 2 cost 4.1% more than scikit-learn's centers. It had started only from the Euclidean optimum, and wide clusters rank partitions differently under the two costs. Of 60 such jobs, 3 were 1 to 5.8% above the best of 40 spherical runs | For k ≤ 32, 32 further starts on a summary of the coreset. The same jobs, and 60 with k = 3, are now within 0.4% |
| `byte_count` | A report exceeded the emulator by 173 or 519 bytes and claimed to be exact. These were ClientHello messages to a cut link, which are charged no lost reply after the first failure | Any failed handshake sets `bytes_are_upper_bound` |
| None | Four jobs whose version `site-accept` had discarded held their slots for 95 to 265 s with a timeout of 60 s, because time without a leader does not count. One ended at its byte budget | Accepting a disk refuses such jobs at once |

## Mistakes

- A retry without a key first wrote its batch to a new temporary path. A repeated `--replace` is a duplicate only for the same
  files, so it added a version, as documented. A retry now repeats the identical command.
- One run of 100 jobs on PostgreSQL took 17 minutes and finished only 9 `assign` jobs: accepted disk losses accumulate, and
  sources become unusable. Several short runs cover more. A site whose disk was swapped is exempt from `released`, so one
  run should have `--disk-fault-probability 0`.
