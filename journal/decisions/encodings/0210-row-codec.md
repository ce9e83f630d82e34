# The row quantizer and its entropy coder

**Problem.** The residual code quantized directions without dither, after one fixed Hadamard round. Its error depended on
the row: one-hot fields gave cost errors of 4 to 14%, and a row's bytes depended on its anchor, so no night could reuse them.

**Choice.** A 64-state trellis with subtractive dither, applied to the row itself. Anchors only condition the entropy coder.

Figures are for d = 256, D = 0.005 and one Zen 5 core of a shared host, as the best of three runs.

| Thousand rows a second | Prototype: float32 path costs, scalar rANS with 976 tables | Now |
|---|---|---|
| Quantize | 600 | 1,100; 600 on AVX2 |
| Dequantize | 2,000 | 3,200 |
| Encode and decode, no covariance | 300, 450 | 1,500, 1,330; 970, 790 on AVX2 |
| One covariance | 235, 350 | 550, 880 |
| Eight covariances | 115, 300 | 220, 770 |

Isotropic rows take 127.58 bytes with a 1-byte dither seed; the prototype took 126.65 without one.

- **16-bit path costs** double the Viterbi search's lanes. It needs the inputs only modulo 4, which wrap around for free.
  The error per column is unchanged at 0.2496 step².
- **A polynomial instead of tables.** The Gaussian's tail is a cubic to the eighth power, which loses 4e-5 bits a value; a
  quadratic lost 2e-3, and 2.5e-4 at the sixteenth power. The encoder then needs no gather and the decoder one, the mean
  is not rounded to 1/16 step, and 32 rANS states run in vectors.
- **Offsets from 2^18 steps,** so that the rotation can use float32. Rows more than 2^15 deviations of the noise from their
  anchor pay up to 0.92 bits a value above ½·log₂(1/D), because the remainders are uniform and the offsets have no model. I had
  guessed at most 0.8. A constant distance from the origin costs under 0.5%, since the rounding threshold varies by row.
- **The start state's error** is 0.08 step² at d = 1 and 0.77 from d = 80. One constant would overstate the noise threefold
  at d = 1, so a table covers d ≤ 32.
- **Training** classifies each half of the sample with the other half's covariances. It takes 0.75 to 1.2 CPU seconds, 2.0
  on AVX2, and 0.73 at d = 1,536 on 15,000 rows.

| Bytes a row | No covariance | Chosen model |
|---|---|---|
| Embeddings | 127.7 | 120.4, with 1 |
| `nightly` | 127.7 | 123.5, with 8 |
| Image patches, sampled uniformly | 127.9 | 91.3, with 8 |
| Embeddings, d = 1,536 | 757.1 | 695.8, with 1 |

**Site to relay.** Whole integers take 262 bytes a row, and up to 1,800 far from the origin. The relay holds a noisy copy,
so 3 low bits a value and a hash suffice at twice the quantizer's noise: 100 bytes at any distance from the origin.

**Not done.** A column's variance is the row's scale times the covariance's, although the noise adds a constant. An
additive term should help rows of low rank whose norms vary.
