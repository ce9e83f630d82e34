# Open: `recluster` and a job find different local optima

[0688](0688-recluster-poor-merge.md) blamed the size of the coreset for a cost of 1.022 on uniform rows with d = 4 and k = 40. These measurements, made before [2423](2423-local-optima-of-outliers.md), show another cause.

| Measurement | Result |
|---|---|
| `recluster` over a job, six seeds, ε = 0.2 | 0.998 to 1.032 |
| The same at ε = 0.05 | 0.979 to 1.019 |
| The job's centers, fitted again on the coreset of ε = 0.2 | 1.002 to 1.003 |
| Standard deviation of a cold job's cost, 16 seeds | 1.0% |
| The same with four times the starts or perturbations, three times the rows, annealing, or 100 final iterations | 0.9 to 1.1%, and a mean that is at most 0.4% lower |
| `recluster` with eight times the starts, 16 seeds | Above 1.01 on 6 instead of 9, in 2.9 s instead of 0.4 s |

The coreset's overfit costs only 0.3%. These rows have a few local optima that are 2 to 3% better than the others, and any search finds them by chance. The ratio exceeds 1.01 whenever the job finds one and `recluster` does not.
Over the median of three runs of k-means++ with 25 iterations, `recluster` cost at most 1.0098 on the six seeds at ε = 0.2.

No change was kept. `test_recluster_finds_a_good_local_optimum_on_uniform_rows` is expected to fail.
