# The first attack at k = 5,000

All figures are at ε = 0.05 and k = 5,000, with ascents from the job's centers.

## A violation

Clusters of rank 8 that each need 128 centers, 20M x 64 in one region, reached **+5.88%** in 150 steps with 680 coreset
rows per center. With up to 920 rows per center and the new cell statistics, the same attack found +4.61% (+8.94% at ε = 0.1).

Other data stayed within ε at the old sizes:

| Data | Regions | Steps | Errors |
|---|---|---|---|
| One Gaussian of rank 32, 20M x 64 | 1 | 50 down, 90 up | −3.17% / +4.32% |
| Unclustered, 20M x 32 | 1 | 60 | −3.45% / +3.40% |
| Unclustered, 10M x 256 | 1 | 40 | −3.12% / +2.00% |

The upward figure of the last row is from the plain ascent at its default step.

## The step size in many dimensions

On unclustered rows of 256 dimensions, the error rose fastest at the end of the ascent, when the step had decayed. The
step is a share of a cluster's radius, and the centers there are much nearer to each other than a radius.

| Downward search | k = 500, 1M rows, 50 steps | k = 5,000, 10M rows, 40 steps |
|---|---|---|
| Plain ascent | | −2.68% |
| `anneal`, step 0.12 and noise 0.25 | −3.38% | −2.95% |
| `anneal`, step 0.05 to 0.06 and noise 0.1 | −3.44% | −3.12% |

On `nightly` (2M x 256, k = 500, 100 steps) the shorter step was weaker, −2.13% against −2.36%, so it is a parameter of
the unclustered cases and not the default.

## Coresets behind the manual's table

| Data | d | k | ε | Digest |
|---|---|---|---|---|
| `nightly` | 256 | 200 | 0.05 | `624626d4ea2a73fa` |
| `nightly` | 256 | 200 | 0.1 | `8fd121a71acba551` |
| `nightly` | 256 | 5,000 | 0.05 | `bbfe24ecf61f6e01` |
| `nightly` | 256 | 5,000 | 0.1 | `1ecc4e41df9bcc26` |
| `rank_8_one_region` | 64 | 200 | 0.05 | `27e87ae6100393b6` |
| `rank_8_one_region` | 64 | 200 | 0.1 | `1d83a0f0a4f80208` |
| `rank_8_one_region` | 64 | 5,000 | 0.05 | `e6b8d56780d43ce5` |
| `rank_8_one_region` | 64 | 5,000 | 0.1 | `346ffc54ad5911ec` |
| `unclustered` | 256 | 200 | 0.05 | `93c19850b0e6252c` |
| `unclustered` | 256 | 200 | 0.1 | `60f08c74bc680d37` |
| `unclustered` | 256 | 5,000 | 0.05 | `0b41bc131c285804` |
| `unclustered` | 32 | 5,000 | 0.05 | `3cebe51ae3f826bd` |
| `unclustered` | 32 | 5,000 | 0.1 | `2c06fcf2d475035d` |
