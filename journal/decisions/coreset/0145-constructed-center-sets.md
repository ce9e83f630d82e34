# Center sets constructed from each step of the pipeline

## Problem

Ascents from ordinary centers had missed the tied centers of journal 0104. This round derived one center set from each
thing that the pipeline does to a row, and built data for it. Errors are multiples of ε, on one seed each.

## Violations

| Data | Centers | Error | Cause | After the fix |
|---|---|---|---|---|
| Rank 32 in 256 dimensions, k = 20, ε = 0.02, one region | One radius into the null space, fitted to the coreset | −1.25 | A cell's rows share its anchor's error, 2 to 2.5% of the radius, which did not depend on ε | −0.46 |
| 128 numeric columns and a weak one-hot field of 250, k = 250, ε = 0.05 | One per category, one radius away | +2.59; +1.56 with 100 categories | The basis isolates the field and the quantizer replaces it with noise: its slope on the true values was 0.32 | +0.70 at a limit of 0.6 on the lost amplitude; see the last row |
| The same with 127 categories, and 30% of the rows strong in those columns | The same | +1.90 | The same, although those columns are coded well on average | +0.45 |
| Six distinct rows per cluster, repeated in 16 regions, k = 48, ε = 0.05 | Moved along each cluster's mean error | +1.25 | The dither depended only on the row, so all regions shared one error. On true rows such sets gave at most 0.07 | +0.27, without an ascent |
| The sum of two independent fields of k vectors each, k = 200, d = 128, ε = 0.13 | The field that the job does not fit | +1.52; +1.27 at ε = 0.05 and k = 400 | Centers remove the whole residual, so the whole distortion counts, and calibration does not correct their clusters' means | +0.84; +0.60; +1.01 at ε = 0.165, and +0.85 at 0.135 with a higher minimum size |
| The same with k = 50, 3% noise, three regions, ε = 0.16 | The same | +1.05 | Nearly identical rows got a third of about 100 planned rows per center | +0.53 |
| The one-hot field again, at 0.37 of the radius, after its first fix | One per category, then 30 short steps | +1.34 at ε = 0.05; +1.43 at 0.1 | The constructed set gave 0.9, and sampling errors in its uncalibrated clusters the rest | +0.77; +0.92, at a limit of 0.25 and with more rows |

On two fields, the errors combine as about D/2 + √(D²/2 + 1/m), for distortion D and m rows per center. The
constructed set alone gave half of the error, and so did an ascent from the job's centers; 20 steps from that set gave all of it.

## What held

| Attempt | Largest error |
|---|---|
| Ties on flags: 1 to 40 clusters, even or uneven allocation, k = 2 to 200, d = 17 to 256, ε = 0.01 to 0.1 | −0.71 |
| Ties plus a shift along the mean error | No worse than −0.40; the shift breaks the ties |
| Ties with outliers or small clusters that attract the anchors | −0.72 |
| Shifts along the mean error on separated clusters, with heavy tails, zero rows, outliers or differing regions | −0.64 |
| One weak field of planted clusters, d = 384 to 2,048 | −0.09; the solver finds it, and calibration corrects it |
| Two weak fields in 1,024 to 4,096 dimensions, with shifts | +0.72 |
| Weak one-hot fields after the first fix: Zipf categories, 50 clusters, 700 columns, mixed amplitudes | +0.56, without an ascent |
| The search along weak axes on eight generated kinds, image patches and Fashion-MNIST, before the fix | 0.12 |

The least margin remains on a one-hot field that is slightly too weak for the solver to find: up to +0.91 at ε = 0.05, +0.96
at 0.1 and +0.98 at 0.135, after 30 to 70 steps. The sizes were set on these same data and seed.

Reservoirs that are sent whole keep their quantization noise. With 6 bits it raised the cost of the job's centers by up to 0.45.

## Decision

`Adversary.find_weak_axis_centers` and `find_residual_centers` run in every evaluation, and take a few seconds each. The
kinds `numbers_and_category`, `mixed_record_types`, `two_fields` and `duplicates_in_16_regions` have the data.
Neither reproduces the least margin: `numbers_and_category` has a weaker field, and no ascent follows the search along weak axes.
