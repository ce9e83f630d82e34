# Centers between float32 values

## Problem

Rounding a center to float32 adds up to spacing²/4 per column, and at most doubles a cluster's cost. The spacing is 128
at Unix times and 1 at 1e7. Journal 0104 found the effect, and the documentation told users to subtract the offset.

## Options

Only the last was built; the others were rejected on paper.

| Option | Objection |
|---|---|
| One origin per column for the whole job | Nothing is gained on clusters at 1e7 and -1e7, and a cluster near 0 loses its precision |
| Shrink the empty gaps of each column | A gap must stay √n cluster radii wide, which uses up float32's digits again |
| A low-order part in every kernel | Changes all filters, pivots and seeding for the sake of rare data |
| Float64 Lloyd iterations after a float32 solver | The float32 solver picks the wrong partition: three values in a cluster cost it as much as two pairs, and twice as much in truth |
| **Translate only when needed, with as many origins as needed** | Such jobs solve twice and search twice |

The first solution says whether rounding matters and where the clusters are. Centers within 2¹⁶ radii share an origin. With
several origins, one added column holds a constant per origin, so that one run of the unchanged solver also divides the
centers among them. The refinement's arithmetic is invariant under a translation per cluster, so it only needed the
origins in its first message. They take the first update's budget, and their offsets that of one round.

A constant column on a large offset does not count, since its mean is exact. Five ordinary kinds of data kept their digests.

## Results

ε = 0.05, seed 7. "After" includes journal 0131 and unrelated changes to the solver and the quantization. This change
alone met the floor in the first 25 jobs tried, with cost ratios up to 1.003 and Lloyd gains up to 0.73%.

| Data | n, d, k | Cost ratio before | After | Lloyd gain before | After |
|---|---|---|---|---|---|
| One day's times | 400,000, 40, 100 | 1.012 | 0.948 | 4.0% | 0.01% |
| | 600,000, 40, 600 | 1.856 | 0.991 | 45% | 0.02% |
| | 600,000, 8, 600 | 1.944 | 0.984 | 48% | 0.00% |
| Two time columns | 400,000, 8, 200 | 1.279 | 0.914 | 23% | 0.00% |
| Times from four distant starts | 400,000, 40, 200 | 1.039 | 0.966 | 6.7% | 0.05% |
| Rank 8 at 1e7 | 200,000, 40, 24 | 1.107 | 1.001 | 8.9% | 0.16% |
| Rank 8 at four offsets | 200,000, 40, 24 | 1.078 | 0.998 | 6.7% | 0.09% |

Bytes between regions changed by -5% to +1.3%.

## Wrong guesses

- The second solve need not beat the first, because local optima on a lattice differ by 5%. The first version then gave the
  float32 solution one Lloyd iteration. Its centers are often tied on a value, whose rows stayed split between them, at a Lloyd
  gain of 0.4%. The solver now also resumes from that solution. That removed the last two such cases of 144, and lowered
  the mean cost by up to 2.2%.
- The Python predictor's float64 fallback was taken to be exact. At offsets of 1e7 and -1e7 its dot products cancel, and
  it mislabeled 2% of the rows.

## Export

A type that depends on the data would change a nightly job's Parquet schema without notice, so centers are always float64.
`assign` sends them as float32 when that is exact, which keeps its bytes for ordinary data.
