# Open: a warm job and a cold job find different local optima

**Found by** the random chains. On 21 of 2,000 nights, a warm job's centers cost over 1.01 times a cold job's, at most 1.027 times. That run preceded [2423](2423-local-optima-of-outliers.md).
After it, 1 of 834 nights of the same seeds did, and on 3 the cold job was as much worse. Chains 1049 and 2035 were also run with k = 70, where 2423 does not apply.

Each cost is on all rows, over that of the cold job with the default seed.

| Chain and night | k | Plan | Chosen solution | Warm job | Cold jobs with seeds 1 to 8 |
|---|---|---|---|---|---|
| 2039, 1 | 32 | New | Warm | 1.0114 | 1.0002 to 1.0119 |
| 2035, 7 | 70 | Inherited | From scratch | 1.0118 | 0.9996 to 1.0120 |
| 2035, 8 | 70 | Inherited | From scratch | 1.0097 | 0.9844 to 1.0072 |

**Cause.** The variance between solutions from scratch: another seed's cold job differs as much. On the last two nights, the warm job returned its own solution from scratch.
On the first, a build that always returns that solution gave 1.0074. The comparison had measured its gain as 0.41%, against 0.40% on all rows, and kept the warm centers because the threshold is 0.5%.
So the comparison was right, but its threshold leaves only 0.5% for the variance. [2424](2424-open-recluster-local-optima.md) has the same variance in `recluster`.

**Test.** `test_warm_job_costs_as_little_as_a_cold_job_that_finds_a_rare_local_optimum` is expected to fail.
