# Far centers, and a solver in two stages

## Problem

At ε = 0.1 the `nightly` job ran transfer, solver and refinement one after another, because the solver needs 94% of that
coreset. A trace gave the CPU seconds after `sample`: 25 for anchors, 28 for assigning the reservoirs to them, 48 for the
solver, 51 for three Lloyd rounds and 14 for the probes.

Figures are CPU seconds on a loaded Zen 5 host with AVX2 forced, from single runs on one region's reservoir (840,000 rows)
or the solver's rows (382,000). Repeated runs differed by up to 20%.

## Far centers

A third of the centers sit on outliers, 10 to 50 times as far from the origin as the others. Most have no row in a given
region, so `update` compared them with every row in every round. Centers beyond four times the median row norm now come
last, and the triangle inequality ends a row's scan before them.

| Operation | Before | After |
|---|---|---|
| First `update`, a region without outliers | 5.2 | 2.0 |
| First and second `update`, the region with the outliers | 4.7, 3.8 | 1.1, 0.5 |
| Assigning that region to its anchors | 6.7 | 3.1 |
| Assigning another region to its anchors | 6.5 | 7.1, no gain |
| Solver | 35.9 | 30.7 |

Data without far centers gains nothing.

## Searches that were removed or reduced

| Change | Gain |
|---|---|
| The solver returns its last partition, which sets the quantization tolerances | 0.85 per relay, 3.1 at the coordinator |
| The largest probe has 64 centers instead of k/8 | 2.3 to 0.7 per relay, 2.7 to 0.9 at the coordinator |

## Two stages

The cost is that of a second sample after one Lloyd iteration, over the cost from one stage.

| Variant | CPU after the last part | Cost |
|---|---|---|
| One stage on all rows | 28.9 | 1 |
| One stage on half of the ordinary rows | 0 | 1.0013 |
| Start on 45% of all rows, then 3 to 5 rounds on all | 6.8 to 10.7 | 1.0045 to 1.0101 |
| Start on the outliers and 40% of the others, then 2 rounds | 5.8 | 0.9995 |
| That with 4 rounds, chosen | 7.8 | 0.9985 |

The first version was wrong in the real job, where the centers rose from 0.9043 to 0.9097 of the planted cost. The
experiment had recognized outliers by their norm, but the job by standing for 8 samples, which many do not at ε = 0.1. With
two stages every row that is sampled with certainty now travels first, and the centers cost 0.9028.

Forced at k = 600, before that correction, two stages changed the job's cost on all rows as follows (two seeds each):

| Unclustered | Zipf clusters | Equidistant clusters | Patches | Fashion-MNIST | d = 2 |
|---|---|---|---|---|---|
| 0.0% | 0.0% | -0.35% | +0.12% | +0.20% | +0.31% |

A second stage of up to seven rounds, or a rough first stage, did not remove the loss on patches or at d = 2. Two stages are
therefore limited to jobs whose solver is both slow and not hidden by the transfer, which excludes the default ε.

## Rejected

| Option | Result |
|---|---|
| Visit only the 8 to 32 best centers of the prefix search when assigning to anchors | 6.4 to 5.3, for 0.1 to 0.5% more cost. The prefix kernel itself takes 4 |
| One seeding candidate per anchor instead of two | 7.9 to 5.4, but the rows are 4% farther from their anchors |
