# A warm start ignored new clusters beside duplicate rows

**Found by** an independent test of accuracy, and in another form by an independent search with a tight cluster of 80% of the rows.

**Symptom.** Night 1 had 150 clusters and 100,000 zero rows, and night 2 added 40 separated clusters; k = 200. The warm job cost 1.42 times
a cold one. A tight cluster with most of the rows also stayed whole although its split gained 1.8% of the cost (ratio 1.025).

**Cause.** The new rows were nearest to the zero rows' center. A split was charged 3% of the mean cluster cost for each mean weight of its
cluster, here 100 times, to protect labels. Above k = 128 no cold solution was compared.

**Fix.** The penalty is at most 3% of the cluster's own cost. Three seeds now cost 1.0003 to 1.0005 times the cold job, with 40 relocations,
and keep the warm start. [0681](0681-cold-comparison.md) adds the comparison.

**Tests.** `test_warm_job_costs_as_little_as_a_cold_job[add_clusters_beside_duplicates]`,
`WarmStartTest.TightClusterWithMostRowsSplitsForTwoPercentOfTheCost`.

**Cost.** Such a split may change the labels of a heavy cluster's rows.
