# Decisions: centers and the solver

| Entry | Subject | Replaced by |
|---|---|---|
| [0010](0010-nearest-center-search.md) | Nearest-center search | [0230](0230-one-center-index.md), in part |
| [0011](0011-weighted-solver.md) | Weighted solver | [0231](0231-refinement-to-convergence.md), in part |
| [0012](0012-avx2-products-and-pivots.md) | Nearest-center search on AVX2, and from pivots | [0230](0230-one-center-index.md), in part |
| [0013](0013-solver-local-optima.md) | The solver's local optima | [0231](0231-refinement-to-convergence.md), in part |
| [0076](0076-warm-start.md) | Warm start | [0232](0232-stable-segments.md) |
| [0077](0077-exact-search-for-assign.md) | Exact search for assign | [0230](0230-one-center-index.md) |
| [0078](0078-restarts-for-small-k.md) | Restarts for a small k | [0231](0231-refinement-to-convergence.md), in part |
| [0106](0106-far-centers-and-solver-stages.md) | Far centers, and a solver in two stages | [0230](0230-one-center-index.md), [0231](0231-refinement-to-convergence.md), in part |
| [0130](0130-float64-centers.md) | Centers between float32 values | [0230](0230-one-center-index.md) |
| [0131](0131-boundary-moves.md) | Tied values on a cluster boundary | |
| [0135](0135-growth-and-annealing.md) | Growth and annealing in the solver | [0231](0231-refinement-to-convergence.md), in part |
| [0147](0147-solver-against-e-means.md) | The solver against e-means, and annealing on large problems | [0340](0340-convergence-checks.md), in part |
| [0230](0230-one-center-index.md) | One center index that prunes | [0350](0350-center-search-roofline.md), in part |
| [0231](0231-refinement-to-convergence.md) | Refinement to convergence, and the solver's schedules | [0340](0340-convergence-checks.md), in part |
| [0232](0232-stable-segments.md) | Stable segments | [0340](0340-convergence-checks.md), in part |
| [0340](0340-convergence-checks.md) | When centers have converged | |
| [0350](0350-center-search-roofline.md) | The center search against its roofline | |
| [1620](1620-segment-ids-by-overlap.md) | Segment IDs follow the overlap of labels | |
| [1800](1800-challenger.md) | A warm job solves from scratch only after its rows have changed | |
| [1820](1820-cheaper-cold-solver.md) | A cheaper cold solver | |
| [1840](1840-rows-that-remain-keep-their-id.md) | Rows that remain at a center keep its ID | |
| [1920](1920-blocks-at-every-k.md) | The challenger tests blocks of clusters at every k | |
| [1925](1925-challenger-prefetch.md) | The challenger's rows are labeled while the sites sample | |
| [1980](1980-solver-at-large-k.md) | The solver at large k | |
| [2000](2000-center-search-at-large-k.md) | The center search at large k and d | |
| [2020](2020-merged-residual-sums.md) | Merged residual sums | |
| [2022](2022-centers-for-the-next-night.md) | Centers for the next night | |
| [2080](2080-nested-segments.md) | Nested segments | |
| [2161](2161-work-before-the-parts-arrive.md) | More of an ordinary night runs before its parts arrive | |
| [3250](3250-overlapping-the-solution-from-scratch.md) | Overlapping the solution from scratch | |
| [3120](3120-cheaper-nightly-solver.md) | A cheaper cold solver for nightly jobs | |
