# The challenger's rows are labeled while the sites sample

**Problem.** An ordinary night is [bound by the coordinator's CPU](../testing/2100-where-the-time-goes.md), which is idle for its first two seconds. The challenger took
two thirds of that CPU time, all of it after the solver.

**Decision.** The blocks and the profile search fixed centers, the baseline's, and 96% of their rows are in stored parts. So the prefetch decodes and labels those parts.
The search is now exact, because an approximate label may depend on its batch, and so on how far the prefetch got. The outlier search starts from the same labels, and compares the
rows only with the centers that have changed. The covariances use a tiled kernel instead of a transposition and one dot product per entry. No sample size or threshold changed.

One `perf` profile each of the third night, with k = 5,000, d = 256, 2.3 million coreset rows and one thread. The first took 17.3 CPU s. The host's load differed, so the table has shares of each profile.

| Work | Before | After |
|---|---|---|
| Prefetch: searches | | 13% |
| The challenger's searches of its samples | 14% | About 2% |
| Covariances | 11% | 5% |
| Short search, unchanged | 17% | 18% |
| Searches in blocks, unchanged | 11% | 11% |
| The whole challenger after the solver, without its decoding tasks | 63% | 40% |
| Warm start, unchanged | 14% | 17% |

So the total fell by only about 5%, and a quarter of it moved before the solver. The digest stayed the same. The job's time on a quiet host was not measured.

## Not done

- Calibration's stored labels are approximate and belong to other centers. Storing the baseline's labels would save the prefetch's search, but needs another format.
- The short search's seeding and relocations hardly depend on the warm centers, and could run beside the solver.
- A job that solves from scratch anyway wastes the prefetch's search.
