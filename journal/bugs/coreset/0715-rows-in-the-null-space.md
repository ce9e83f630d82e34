# Rows in the projection's null space gave a wrong coreset

**Found by** a review of the documented limits. Three of 800,000 rows, displaced within the null space beside tight clusters, gave a
done job an error of −9.8 ε. Five similar datasets with 8 to 1,000 such rows were refused for their estimated error.

**Cause.** The projection depended only on the job's seed, whose default is 0. Such rows had the sketches of their clusters, and were too
near to be outliers of the index.

**Fix.** The projection's seed is a hash of the job's seed and the column moments of all rows, so adding such rows moves the null space.
All six jobs then erred by at most 0.03 ε. An unpredictable default seed would have disabled the row cache and changed what a default job returns
on every run.

**Cost.** Cells now change between nights, and fewer rows are reused. Nights 3 to 5 of `bench/nights --scale 0.04 --sites 8`:

| Workload | Reused rows: before, after | MB between regions: before, after |
|---|---|---|
| `nightly` | 94.5 to 95.1%, 91.8 to 93.2% | 0.72 to 0.79, 0.84 to 0.95 |
| `embeddings` | 96.2 to 96.3%, 95.3 to 95.5% | 0.78 to 0.79, 0.86 to 0.88 |

Two nights of a sliding window share 85% of their reservoirs, where they shared 95%. `SlidingWindowKeepsMostOfTheReservoir` demanded 93%,
which needs the fixed projection. It now demands that under one projection, and 83% under the jobs' own. Deriving only one or two of the
16 directions from the rows gave 90%, and would see such rows only faintly. The limits on the reuse of coreset rows are unchanged.

**Test.** `test_floor_holds_with_more_rows_than_the_first_index_sample[null_space_rows_beside_tight_clusters]`.
