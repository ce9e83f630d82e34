# The challenger tests blocks of clusters at every k

**Problem.** The block search of [1800](1800-challenger.md) was skipped above k·(d + 96) = 312,500, and the cost profile averages over all clusters, so its signal
falls as 1/k. Both let large jobs miss structure inside segments.

## What was tried

In memory, on a window of 14 days, with 1,400 reservoir and 260 coreset rows per center, k = 1,024 and one seed. "Loss" is the warm cost over a cold job's.
The other columns are the validated gain of a search in all blocks, on the newest half, over the refitted warm centers.

| Rows | Loss | Whole solver | Seeding, annealing | The latter on unchanged rows |
|---|---|---|---|---|
| Three binary columns per segment of 8 centers, d = 16 | 3.0% | 0.24% | 0.10% | −0.36% |
| The same with 800 coreset rows per center | 2.9% | | 1.88% | −0.12% |
| 32 weak topics per segment, d = 64 | 2.0% | | −0.05% | −0.36% |
| 256 topics per segment, d = 64 | 3.0% | | −1.09% | |

- **Lifting the limit fails.** The coreset has too few rows to exploit what refinement finds in 20 rounds on the reservoirs. The whole solver takes ten times the CPU of annealing, for little.
- **A fixed allowance for the overfit fails:** on unchanged rows the gain is 0 to −2%, by the data. So it is compared with the gain that the baseline measured on all slices.
- **Refinement's first round shows nothing:** it gains 0.116% on binary columns at a loss of 1.7%, and 0.105% on unchanged rows.
- **The search misses segments that exceed a block.** With 256 topics per segment and k = 2,048, the loss reached 2% while the gain fell. A covariance per block showed the change at eight
  standard errors on the second night. It pairs columns in ranges of 64, which takes about as many bytes as the centers.
- **After a cold solution had won at half of the window, the loss rose to 1.8% without an alarm,** since the newest half no longer changed. So a cold solution that wins, or first gains 0.2%,
  makes the jobs solve from scratch until half of the weight is new.
- **A search from scratch that wins narrowly adds noise:** on `nightly`, 0.3 to 0.5% per block instead of 0.05%, and every night solved from scratch. It now runs on a quarter of the rows, and must gain 2%.
- **In few dimensions the gain's error exceeds the signal:** 0.23% at k = 512 and d = 16, and 1.7% at d = 2. Such a job stores no baseline. Otherwise that error sets the share of the blocks that a night searches.

## Chains

`bench/chains` with a window of 12 days, on new seeds, against a cold job on every second to fifth night, or on the last night of `stationary`.

| Chain | k, d | Nights | First from scratch | Worst cost |
|---|---|---|---|---|
| `stationary` | 1,024, 32 | 14 | None | 0.9996 |
| `some_binary_columns` | 4,096, 16 | 12 | 6 | 1.0027 |
| `segment_topics_slow` | 1,536, 40 | 18 | 6 | 1.0021 |
| `weak_topics` | 300, 128 | 12 | 2 | 1.0050 |
| `hidden_field` | 300, 96 | 12 | 1 | 1.0049 |
| `binary_columns` | 5,000, 256 | 6, then a timeout | 4; before, none in 6 | 0.9998 on night 5 |
| `segment_topics` | 5,000, 256 | 4, then a timeout | 3; before, none in 7 | Not reached |

## Cost

One run each on 32 cores, with k = 5,000 and 14 million rows. The coordinator's CPU seconds, before and after:

| Workload | First night | Ordinary night |
|---|---|---|
| `nightly` | 101, 127 | 65 and 64, 85; the job took 3.7 and 3.5 s, then 4.5 and 4.0 s |
| `embeddings` | 178, 203 | 99, 107 |

The challenger's tests now run concurrently. The blocks read 128 rows per center and search them against all centers, although calibration labels the same rows: sharing those labels is the next saving.

## Limits

- At 128 rows per center, binary columns raise the gain by only a sixth of their loss. In a third to a half of the segments, they may exceed 1% unseen.
- In a segment that exceeds a block, the gain falls by up to 1% as the fitted rows leave the window. Only the covariance protects it.
- On `nightly` the blocks' covariance changes spread about 1.7 times as much as their normal errors, around a negative mean. The threshold of 2% allows for that.
- While a change passes through the window, the cold solution can win every second or third night, and each win changes most labels.
