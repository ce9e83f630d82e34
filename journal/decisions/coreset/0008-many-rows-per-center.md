# ε at many rows per center

## Problem

The sizes of 0005 were set at k = 24 and 4,000 rows per center. With 10,000 and k near 100, at ε = 0.05, locally low-rank
rows gave +5.2 to +5.75%, one rank-32 Gaussian in a single region −6.8%, and sums of a few vectors up to +7.5%.

## What each change gave

Single seeds and ascents of 150 or 200 steps; differences under 0.2 points are noise.

| Change | Effect by itself |
|---|---|
| Anchor distortion 0.015 to 0.001 | Rank 32, one region, ascent from the anchors: −5.91% to −3.07%; 2% more bytes |
| Half the distortion | Rank 8 to 16: about 0.4 to 0.7 points |
| 680 to 825 rows per center | Rank 8: +4.82% to +4.43% |
| Distortion of a row of j samples, 0.5/j to 0.15/j | 50 distinct rows per center: +4.52% to +2.90%; 1 to 3% more bytes |
| Alignment with other anchors | Sums of two vectors: +6.86% at k = 240 before and +3.84% at k = 128 after, with other changes; not measured alone |
| Principal axis removed before the concentration, and a weighted mean in the alignment | Together, `nightly` at a tenth: 10.6 to 8.7 MB |
| Encoding reservoirs of 15 to 55 rows per center | At most 3.9%, before the finer distortion above |
| Calibration bias of 4% of the noise | Not measured alone |

## Wrong guesses

- Shrinking residuals toward their anchors, to center the bias of low-rank data: no effect. Where centers are dense, no
  move within the subspace changes the cost of an unrelated center set.
- More anchors, or more rows per anchor, for a large region: the cause was the anchors' quantization, and with that fixed
  more rows gained nothing.

## Decision

The budget between regions rose from 445 to 710 MB: at 450 MB, low-rank data stayed near 5%. A basis
per cell might recover those bytes, and was not built.

## Not fixed

Centers that tie on the true rows still exceed ε at ε ≤ 0.02 and on sparse spikes (0103, 0104). The error is about
√(distortion/d)·√(2 ln k), so the distortion of both the reservoir and the coreset must fall as ε²·d, not as ε.
