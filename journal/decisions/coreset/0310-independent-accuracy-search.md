# An independent search against the error budget

Amends 0200. About 1,800 jobs through `coreset run`, repeats after fixes included. Errors are in units of ε, computed on all rows.
Most jobs got fixed center sets and at most 15 ascent steps, so they test refusals and gross errors, not the margin.

## Findings

### 1. Calibration distorted clusters with costly tied rows

A row with two missing-value codes of −999 is equally far from two centers. It can have one label in the reservoir and the other
after quantization. Its cluster's cost then missed the target by a large share, and that cluster's scale moved all its other rows.

| Data | A scale per cluster | One scale |
|---|---|---|
| Codes in 19 of 24 columns, 200,000 rows, k = 20, two seeds | **−1.56, −1.27** | +0.52, +0.51 |
| Codes at frequencies of 10⁻⁵ to 10⁻², 400,000 × 24, k = 24, worst of 16 seeds | −0.83 | +0.33 |
| 12 other kinds, 200,000 rows, k = 32, 60 steps | 0.18 to 0.87 | Each within 0.02 of that |

The estimate for the first row was 0.7. The stored format still has a scale per cluster. Limiting each cluster's scale was the other
option; it needs a constant and a second correction of the total.

### 2. Sizing by variance left too few rows beside outliers

If rows that are sampled with certainty hold 1 − s of the cost, the others got s²·t rows per center. Centers that abandon the
outliers and move away from the other rows magnify their means' error, to f·√(s/rows). The derivation assumed s·t rows. Ascents
from the job's own centers found less; these start from k-means on the ordinary rows. The data has 40·k isotropic outliers.

| Ordinary rows | s | n × d, k, ε | Steps | Before | After |
|---|---|---|---|---|---|
| Unit embeddings | 0.3 | 200,000 × 192, 32, 0.05 | 150 | **1.02** | 0.79 |
| Unit embeddings | 0.3 | 400,000 × 48, 32, 0.025 | 400 | **1.08** | 0.81 |
| Rank 20 | 0.3 | 200,000 × 192, 32, 0.05 | 150 | 1.00 | 0.78 |
| Rank 20 | 0.3 | 300,000 × 64, 100, 0.05 | 400 | **1.09** | 0.78 |
| Rank 20 | 0.2; 0.45 | The same | 400 | | 0.72; 0.87 |
| Rank 20, four seeds | 0.55 | 400,000 × 48, 32, 0.05 | 400 | | 0.94 to 0.97 |
| Rank 20 | 0.6 | 400,000 × 64, 100, 0.05 | 400 | 0.95 | 0.91 |
| Rank 20 | 0.6 | 600,000 × 48, 32, 0.05 | 400 | | 0.97 |
| Unit embeddings | 0.6 | 400,000 × 64, 100, 0.05 | 400 | 0.92 | |
| Gaussian, 2.5 or 3 float32 values wide, five seeds | 0.6 | 400,000 × 48 or 49, 32, 0.05 | 300, 400 | | 0.92 to 0.98 |

The rate is now at least 0.6·t·K/A, and the explained share counts a certain row as one sample. **The margin near s = 0.6 is thin.**
A bound of 1 would restore the margin of data without outliers, but by arithmetic gives `nightly` half as many rows again; its
error in this search was 0.65. With 0.6 and finding 3, its bytes between regions rose from 19.2 to 19.7 MB (20 million rows,
k = 1,000), and those of `embeddings` went from 25.5 to 25.3 MB (10 million rows, k = 500).

### 3. Separate clusters in 40 or more dimensions often needed a second attempt

Seeding on sketches gives large clusters several cells and small ones none. Of 14 jobs on Gaussian clusters (300,000 rows, d = 64
and 128, k = 200 and 100), six took two attempts.

| Anchors | Second attempts | `nightly` MB |
|---|---|---|
| Two Lloyd iterations | 6 | 19.2 |
| Relocations that gain 0.25 of the mean cost per anchor | Not run | 23.0 |
| The same at 0.5 | 2 | 20.6 |
| The same at 1, and up to six iterations while one gains 1% (chosen) | 0 | 19.7 |

The step took 0.1 to 0.35 s longer at k = 500 and 1,000, on four threads of a busy host. The first version caused three refusals:
two by removing a distant cell that had no row in the subsample, and one by merging anchors whose rows the reservoir had sampled for a
far lower cost. Every cell now has about 16 rows or more in the subsample, and a removal may add at most half of the anchor's cost.

### 4. A warm start ended with imprecise centers

Means are quantized relative to the cost before a move. After tight clusters had shifted by many radii, refinement stopped because
no label changed: the cost was 1.068 times the baseline on weighted binary rows, and 3.2 times the planted centers' on near-duplicates.
It now continues until the cost before the move is at most twice that after it. Waiting for a small gain instead still left 1.13.

### 5. A warm start with `--standardize` on at most k distinct rows was refused

The exact solution traveled as a difference from the discarded warm centers. Its rounding gave a cost of 4·10⁻¹⁴ instead of 0, which
the rounding check refused. Only a solution that comes from the warm centers now uses them as its prediction.

## Other cases

| Jobs | Cases | Code | Result |
|---|---|---|---|
| 600 | 26 kinds, such as spend, baskets, prices, ratings, locations, IDs, mixed units and duplicates; n from k to 10⁶, d from 1 to 1,536, k to 1,000, ε from 0.01 to 0.5, 1 to 12 regions, seven distributions of weights, both transforms | Before | No error above 0.9 where n > k |
| 360 | The same kinds on 400,000 to 3 million rows | Before | Findings 1 and 3 |
| 160 | Warm starts after scaling, permuted columns, a shift, a site in other units, a peak or noise | Before | Findings 4 and 5; six second attempts |
| 54 | d up to 1,536, or k up to 1,000; Unix times and coordinates at ε = 0.01 | Before | No refusal; at most 48% of the byte budget |
| 18 | 3 to 20 rows per center | Before | 0.24 |
| 9 | Clusters 1 to 3 float32 values wide, up to 1.5 million rows or d = 768 | Before | 0.56 to 0.87 |
| 150 | All kinds, a third of them warm | After | No refusal; one second attempt, warm; cost ratio at most 1.002 |
| 3 | `fashion_mnist`, k = 10 and 50, 100 steps | After | 0.70; cost ratio 0.997 |
| 2 | `image_patches`, k = 24 and 100, 100 steps | After | 0.60; cost ratio 0.995 |
| 2 | k = 5,000: 8 million × 8 with s = 0.6, 60 steps; 12 million × 3, 40 steps; both from the job's centers | After | 0.63; 0.66 |
| 1 | 10⁹ generated rows, d = 8, k = 200, three fixed sets, against a sample | After | 0.13 ± 0.02 |

## Not fixed

- Cosine jobs on rows that differ by at most 10⁻⁵ of a common offset are refused by the rounding check. The release ended them as
  done; its results were not checked.
- One cosine job on 150 rows with k = 50 and ε = 0.5 had a cost ratio of 1.011.
- Warm anchors get no relocations, so a night on which the distribution changes can still take a second attempt.
