# Comparing a row only with the seeds near its pivot

## Problem

Exact bounds kept about 3,200 of `nightly`'s 7,500 seeds per row ([0032](0032-sketch-scan-on-avx2.md)). Cells only steer the
sampling, so an approximate nearest seed will do, provided that the rule ignores batching and that a far row or a tight
cluster never misses its own seed.

## Rules, counted in NumPy

30,000 `nightly` rows and 7,500 D² seeds. Cost is the sketch cost over that of the nearest seeds. The last column is the
share of rows whose seed is nearest to the same planted center in all 256 dimensions.

| Rule | Pairs a row | Cost | Same cluster |
|---|---|---|---|
| Nearest of all | | 1.000 | 61.3% |
| Only the first 2,048 seeds | 2,048 | 1.282 | 52.1% |
| Stages at 64 and 768 seeds; a seed applies to its 16 nearest cells | 681 | 1.044 | 60.5% |
| Four stages, 32 nearest cells | 680 | 1.045 | 60.7% |
| 256 pivots, the 8 nearest | 792 | 1.050 | 60.2% |
| 256 pivots, those within 1.5 times the lowest squared distance | 855 | 1.049 | 60.4% |
| 256 pivots, bisector within 0.15 of the distance to the nearest | 551 | 1.077 | 59.3% |
| The same, 0.25 | 916 | 1.028 | 60.8% |
| The same, 0.35 | 1,481 | 1.011 | 61.1% |
| 128 and 512 pivots, bisector within 0.25 | 1,153 and 892 | 1.019 and 1.038 | 60.9% and 60.6% |

The last five rows leave out the seeds on outliers, which the triangle inequality drops.

## Decision

256 pivots, and a bisector within 0.2: 739 pairs a row with padding, at a cost of 1.051. On eight other kinds of sketches
the cost is 1.03 to 1.07. Further stages save no pairs and add a pass each.

The bisector rule needs about as few pairs as any, and has a bound: a row is less than six times as far from its seed as from
the nearest. With a fixed number of pivots per seed, ties can hide a seed from the very row that it was drawn from. A rule
per stored tile was not built, because it would give identical rows different cells.

Jobs with at most 256 seeds keep their digests. The coordinator still compares a candidate with all seeds of its batch, so
it rejects slightly more than the sites' costs imply.

## Accuracy

`nightly`: centers' cost 0.9045 ± 0.0003 against 0.9051, and 72.5 MB between regions against 72.6. The table has worst error
(an ascent of 8 steps) and cost ratio on 600,000 x 48 rows, with k = 600 and ε = 0.1; one seed each.

| Data | Before | After |
|---|---|---|
| `nightly` | 2.70% / 0.9622 | 2.67% / 0.9618 |
| `overlapping_clusters` | 4.09% / 1.0005 | 4.11% / 1.0007 |
| `image_patches` | 3.12% / 0.9964 | 3.20% / 0.9966 |
| `unclustered` | 4.88% / 1.0044 | 4.93% / 1.0044 |
| `tight_clusters` | 1.77% / 1.0003 | 1.77% / 1.0003 |
| `heavy_tails` | 1.44% / 0.9862 | 1.49% / 0.9876 |
| `few_far_rows` | 2.79% / 0.9650 | 2.86% / 0.9651 |
| `unequal_radii` | 1.08% / 0.8909 | 1.04% / 0.8909 |
| `duplicates` | 1.39% / 0.9453 | 1.46% / 0.9456 |
| `timestamp_column` | 2.36% / 1.8361 | 2.45% / 1.8304 |

The last ratio misses its limit with or without the change. That column has only about 675 float32 values for 600 centers.

## Speed

Thread CPU time on an overloaded Zen 5 host, where a core's speed varied twofold. Old and new therefore ran at the same
time on the same core. Ranges are of the speedups in four such runs, or two for the last three rows.

| Data, 125,000 rows and 7,500 seeds | AVX2 | AVX-512 |
|---|---|---|
| `nightly` (from 600 to 316 ns a row in the quietest AVX2 run) | 1.7 to 1.9 | 1.2 to 1.4 |
| `nightly`, 1M rows | 1.9 to 2.3 | 1.3 to 1.5 |
| The outlier site | 2.0 to 2.5 | 1.5 to 1.6 |
| Unclustered | 3.0 to 3.3 | 1.9 to 2.1 |
| Tight clusters | 1.7 to 1.8 | 1.3 to 1.4 |
| d = 3 | 1.1 to 1.4 | 1.1 to 1.2 |
| A timestamp column | 1.0 to 1.2 | 0.7 to 1.0 |
| `nightly`, 1,500 seeds | 1.3 | 0.8 to 1.0 |
| `nightly`, 750 seeds | 0.9 to 1.0 | 0.7 to 0.8 |
| `nightly`, 300 seeds | 0.7 to 0.9 | 0.7 to 0.9 |

Below about 1,500 seeds the extra pass costs 10 to 40 ns a row more than it saves. The rule cannot depend on the final seed
count without breaking the prefix property, and those jobs spend little time here.

`bench/site` on 32 sites of 125,000 rows, with AVX2 forced and both versions running at once, gave 1.81M rows/s per core for
seeding and counting against 0.96M. No AVX2-only processor was measured. The estimate's site time was scaled by the ratios
above, not measured again.

The guess from the pair count was a factor of 4. Scoring is now a quarter of the time, and the 7.5 exact distances a row
another quarter. The rest is spread over gathering, bounds, quantizing and listing, none above 8%.

## Each later change's own gain, on `nightly`

| Change | Result |
|---|---|
| Removing the two balls per tile | 0 to 3% faster; kept |
| Prefetching gathered rows | 0 to 5% faster; kept |
| Bit masks instead of a candidate list | No change; kept, since it removes an array |
| Grouping 32,768 or 65,536 rows by pivot instead of 131,072 | 12 to 16% and 1 to 9% slower. 524,288 rows gained 1 to 3% on 1M rows |
| Only int16, with each row's best score per line and column of a table of seeds | 430 lines fewer, but 2 to 18% slower. It is the commit "filter seeds in int16 with line and column maxima" |
| Scoring only the used rows of a partial tile; a wider core radius; more direct pairs; a later change to int16 | No gain |
