# Bugs: centers and the solver

| Entry | Subject |
|---|---|
| [0680](0680-warm-start-beside-duplicates.md) | A warm start ignored new clusters beside duplicate rows |
| [0681](0681-cold-comparison.md) | Warm centers stayed in optima far above a cold job's |
| [0682](0682-cosine-search.md) | Cosine jobs searched on the wrong cost |
| [0683](0683-groups-shared-by-two-clusters.md) | Many centers missed the cost floor on tight groups |
| [0684](0684-sample-weights-per-anchor.md) | The solver's sample ranked tight groups by noisy weights |
| [0685](0685-recluster-from-source-centers.md) | `recluster` missed the cost floor |
| [0686](0686-measured-overfit.md) | A warm job stayed 1.5% above a cold one in few dimensions |
| [0687](0687-recluster-warm-overfit.md) | `recluster` kept a warm start that only overfit the coreset |
| [0688](0688-recluster-poor-merge.md) | `recluster` kept a poor merge of the source's centers |
| [1281](1281-fit-from-init-kept-costly-centers.md) | A fit from `init` kept centers that cost 1% more than a cold fit |
| [2160](2160-outliers-in-the-profile.md) | Stationary rows solved from scratch on every night from the eleventh |
| [2220](2220-sizes-before-the-last-move.md) | Sizes before the last move |
| [2222](2222-open-new-field-in-a-large-segment.md) | Open: a new field in a large segment |
| [2420](2420-warm-centers-without-a-cold-solution.md) | A warm job kept centers that a solution from scratch would have beaten |
| [2421](2421-comparison-in-few-dimensions.md) | The comparison chose by noise in few dimensions |
| [2422](2422-extreme-values-crashed-the-solver.md) | Extreme values crashed the solver |
| [2423](2423-local-optima-of-outliers.md) | Jobs with k = 50 ended in poor local optima of their outliers |
| [2424](2424-open-recluster-local-optima.md) | Open: `recluster` and a job find different local optima |
| [2412](2412-warm-and-cold-jobs-find-different-optima.md) | Open: a warm job and a cold job find different local optima |
| [3251](3251-one-day-decides-between-two-optima.md) | A search that omitted the new day chose the worse of two optima |
