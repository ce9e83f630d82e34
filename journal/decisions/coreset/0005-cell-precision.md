# Rows and bits per cell

## Problem

One size for all data (360 rows per center, distortion 0.05) missed ε = 0.05 on unclustered data of 4 to 48 dimensions (0004).
The safe uniform size, about 680 rows at distortion 0.03, would have been about 220 MB between regions by arithmetic.

## Measurement

Highest error in percent by distortion, about 500 rows per center, d = 256, k = 30:

| Data | 0.03 | 0.1 | 0.25 | kB per center at 0.03 and 0.25 |
|---|---|---|---|---|
| Unclustered | 2.49 | 2.66 | 2.63 | 25.9, 12.8 |
| Mixture | 2.57 | 2.41 | 2.47 | 26.6, 13.4 |
| Overlapping, power-law spectrum | 3.45 | 3.74 | 4.71 | 23.4, 11.1 |
| Image patches | 2.76 | 2.97 | 3.43 | 10.9, 5.7 |
| 5k tight clusters | 2.49 | 3.69 | 6.41 | 20.0, 10.5 |
| Clusters of rank 32 | 4.01 | 4.41 | 6.13 | 35.2, 18.4 |
| Clusters of rank 8 | 4.06 | 5.43 | 8.86 | 23.1, 18.3 (two samples) |

Quantization is free on isotropic cells, and otherwise costs about distortion · √κ / 2, where κ is the mean squared cosine
between differences of a cell's rows. The sampling error is 0.75/√t at κ = 1/256 and 1/√t from κ = 1/20. It did not grow with k:
−3.98% at k = 30 and −4.22% at k = 400 (d = 256, fewer rows), and −3.78% at k = 50 and −3.70% at k = 1,000 (d = 12).

## Decision

Each relay estimates κ per anchor from 192 quadruples of rows, and chooses the cell's rows and quantizer from it.

| Change | Between regions, `nightly` | Slowest link |
|---|---|---|
| Baseline: uniform sizes, outliers as float32 | 85.5 MB | About 40 MB, half of it outliers |
| Precision tiers and sizes by κ, measured together | 62.7 MB | 22 MB |

Lowering the share that cells divide equally from 0.5 to 0.25 changed errors by −0.9 to +0.2 points; it is 0.3.

Not done: fewer rows for well-separated cells, whose error calibration removes. A center set can split them at almost no
cost in high dimensions, so the gain would not survive the adversary.

## What κ missed

An independent search for data that fools the estimate found six failures within ten minutes. My guess that one statistic
would do was wrong, and two of the failures predated it.

| Data | Symptom | Cause | Fix | After |
|---|---|---|---|---|
| Noisy one-hot rows | Done with −8.9% on the job's own centers | Near-identical rows got the same reservoir quantization error. The center absorbed it, and the noise was subtracted anyway | Dither by row hash | −0.01% |
| 4k equidistant tight clusters | +5.4% | One cell of 150 sub-clusters looks isotropic | Measure what sampled rows, as centers, remove | +1.4% |
| Few tight sub-clusters, d = 32 | +4.3% | Shared errors in the residual codec | Coincident rows get ε/32 and a third of the samples | +0.7% |
| Eight one-hot fields | Check failed at 6.5% | Unrotated sparse residuals: small values vanished, so the error had a mean | Rotate residuals (+1.5% bytes) | +5.1% |
| The same | +5.1% | Sparse rows have stable alternative partitions | Cap distortion at 2.8ε (+4.7%, and 4% more bytes), then count sparsity as concentration | +3.5% |
| Clusters 0.5 to 3 ULP wide | Check failed; after a first fix, done with 17% | Rounding was not counted. Then unresolved rows were thinned to 2%, silently | Count rounding, use a lossless step, and refuse to thin past a 50% rise in variance | 3.4 to 3.8% |

Wrong guesses along the way:

- Halving the sample of every cell with coincident rows. A cell that is 15% clump and 85% continuum would have missed ε, so
  the rule applies per row.
- A lossless step of exactly half a ULP. Rotated integers are then commensurate with the grid, the error concentrates in a
  few coordinates, and costs were 2.9% high. A step of 0.39 ULP gives −0.07%.

At ε = 0.01 the error had a floor of 1.0%, because the final means' precision did not scale with ε. It now does.

Rows that are sparse in a rotated basis still looked dense: rotated one-hot data reached +4.86% (d = 128) and +4.79% (d = 256)
after only 30 steps. The kurtosis of the cosines between a cell's rows finds them in any basis, for 3% more bytes on generated
data. At d = 128 it is too weak (+4.57%), so rows shorter than 256 values, which are cheap, also get more samples.

One Gaussian of rank 8 in 256 dimensions then reached +5.11% after 200 steps, against 3.9% in its own 8 dimensions. The
reservoir's isotropic noise stays in the coreset even though its cost is subtracted. With 0.6 times that noise and a densest
tier of ε/2 instead of 0.625ε, measured together, the 30-step error fell from 4.75% to 4.18% for 1% more bytes.

Also open: up to about 60 rows per center, reservoirs travel exactly, which is slow at large k. Encoding them from 14 rows per
center on gave 3.4% in the one case that was evaluated, too little evidence to change the default.

After 200 steps, the rotated one-hot rows reach +4.82% at d = 128 and +4.08% at d = 256.
