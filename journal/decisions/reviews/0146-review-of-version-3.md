# Review of algorithm version 3

The review covered the changes since 38031b7, and two earlier commits that had none. Times are from a loaded host.

## Defects

| Defect | Change | Before | After |
|---|---|---|---|
| With float64 centers, each separate cluster has a frame, and each batch compared every frame with every center | An index on the widest column. Digests are unchanged | `assign`, 300,000 x 8, k = 20,000, two threads: 4.9 to 5.4 s | 1.3 to 1.4 s |
| `transform` compared a row that nearly equals one center with all centers by differences | Only that distance is recomputed | 100,000 x 128, k = 500: 2.8 CPU seconds (0.85 without any recomputation) | 1.0 to 1.1 |

The index does not help if the widest column has few distinct values; the time is then as before. Larger frames would have
been simpler, but widen the tolerance for ties.

## Suspicions that tests refuted

| Suspicion | Test | Result |
|---|---|---|
| Frames make digests or labels depend on threads or the instruction set | 16 jobs with `--assign`: one thread against three with AVX2; k from 1, ε from 0.01 to 0.5, scales of 2^-145 and 2^103 | Identical |
| Origins are lost in a restart | Six reruns of a warm start with float64 centers; all relays or the coordinator killed during the transfer or refinement | Identical |
| A warm start matches rounded centers, and so swaps IDs | Three data sets on offsets of 1e7 to 8e7, against float64 distances | No wrong ID |
| The finer quantizers exceed the coreset's bound | Eleven jobs, among them two fields, sign bits and nearly identical rows | At most 0.88 of the bound, and 0.41 of the total budget |
| Float64 centers are impractical at k = 100,000 | 300,000 x 3 with `--assign`, four threads, one run | 74 s, against 42 s with float32 centers |

Small jobs on separate clusters, or with k ≤ 10, take as long as before. On unclustered rows, annealing raises the CPU time
of `run` from 1.6 to 2.0 s at 100,000 x 32 and k = 100, and from 2.2 to 5.0 s at 50,000 x 64 and k = 1,000.

## Changes to existing tests

| Change | As strict as before? |
|---|---|
| The stored fixtures compare centers as float32 where that is exact | Yes: a value between float32 values changes the recorded type |
| `assign` bytes are compared with the centers' float32 size | Yes: the same limits in bytes |
| The integer-column test has other seeds | Yes: they failed without the boundary moves, and seeds 0 to 5 pass too |
| The expected failure on timestamps is removed | Stricter |

## Earlier commits

- c48f0f4 (standby relay) is correct. A relay that served the job earlier can report an old answer of the site once, and the
  job then waits there until its next probe. That can cost a reservoir, but no result. The relay's half now has a test.
- cdd0b24 (TSan suppression) is narrow enough. It needs a `DescriptorPool` frame in a stack, and that class calls none of
  our code.
