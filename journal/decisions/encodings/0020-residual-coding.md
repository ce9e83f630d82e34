# Residual coding: trellis quantization, rANS and a reflector basis

Coreset rows are most of the bytes on the thin links, so a byte per row is over 1% of job time.

## Method

Each data set has 240,000 rows (Fashion-MNIST: 60,000), 200 rough anchors, and 28,000 rows sampled by sensitivity and
encoded as one message; d = 256 (Fashion-MNIST: 784). `mixture` is isotropic Gaussian clusters, `overlap` has a 1/i
variance spectrum along the axes, `rotated` is the same after a random rotation, `patches` is 16x16 photograph patches,
and `generated` comes from `coreset generate`. D is measured after the norm is restored. For isotropic rows the bound
is −log2(1 − (1 − D/2)²)/2 bits per value: 68.1 bytes at D = 0.053. Times are from an AMD EPYC with AVX-512 that other
builds were loading, and varied by up to a factor of 2 between runs.

## Result at D = 0.053

| Data | Bytes per row | Of which anchor, weight, norm | Without a basis | Model bytes |
|---|---|---|---|---|
| mixture | 70.8 | 0.7 | 71.1 | 1,850 |
| generated | 69.9 | 1.2 | 69.9 | 3,129 |
| overlap | 58.8 | 1.1 | 59.2 | 16,291 |
| rotated | 58.9 | 1.1 | 71.4 | 28,528 |
| patches | 37.6 | 1.4 | 70.7 | 28,488 |
| Fashion-MNIST | 144.4 | 1.1 | 154.8 | 146,888 |

The size bound is 74.6 at d = 256. `mixture` takes 47.6 bytes at D = 0.15 and 32.4 at 0.3. On one core at d = 256,
encoding took 3.3 to 7 µs a row and decoding 1.4 to 4, page faults included. Encoding misses the 3 µs goal. Training
took 14 to 20 ms on 8 threads.

## Each choice alone

Direction bytes per row on `mixture` at D = 0.053:

| Quantizer and coder | Bytes |
|---|---|
| Uniform, zstd level 1 on one byte per value | 89.3 |
| Uniform, zstd level 1 on two values per byte | 77.0 |
| Uniform, ideal entropy | 76.2 |
| Trellis, 64 states, without a rate term, rANS | 71.4 |
| The same with 0.4 squared steps per bit in the search (kept) | 70.1 |

zstd is within 1% of the entropy when values are paired, so it would have served a uniform quantizer. It cannot serve
the trellis: the table for each value depends on the values decoded before it, and zstd's public interface has no
contexts. Its Huffman codes also take at least a bit per symbol, and weak directions need far less. Hence a small rANS.

With a rate weight of 0.35, before the speed work below:

| Trellis states | 8 | 32 | 64 (kept) | 128 | 256 |
|---|---|---|---|---|---|
| Bytes above the bound | 3.06 | 2.37 | 2.12 | 1.90 | 1.70 |
| Encoding, µs a row | 4.1 | 5.1 | 5.9 | 6.5 | 9.7 |

256 states would save 0.6% of the bytes for 65% more encoding time. SIMD lanes hold different rows, so the search has no
shuffles and gives the same bits at any vector width.

- The rate term matters most where many coordinates are weak: `patches` went from 42.4 to 37.7 bytes. Weights from 0.35
  to 0.5 were within 0.3 bytes of each other.
- Grouping coordinates by half octave of variance instead of by octave saved about 0.25 bytes on `overlap`, measured
  together with raising the rate weight from 0.35 to 0.4.
- The basis is stored as quantized Householder reflectors. It is orthogonal however it is rounded, takes half the bytes
  of a matrix, and can be cut after any reflector. Held-out rows choose the cut.
- There is no random rotation. Gaussian values are the costliest for their variance, so rotating cannot save bytes, and
  the axes of `overlap` are a free basis.
- Step, gains and tables are fitted to each message instead of stored in the model. No mismatch between sample and rows
  can then break the size bound.
- Decoding a block by coordinate, with four rANS states instead of two and vectorized state updates, cut decoding from
  about 4.5 to 2.6 µs a row on `overlap` (not measured separately).
- Eigen is compiled with `EIGEN_NO_CPUID`, since its summation order follows the cache sizes. The objects contain no
  `cpuid`, approximate reciprocal or transcendental call. Only one CPU model was available to test.

## Variance per direction

A least-squares decoder shrinks weak directions, and restoring the norm then moves their energy to the strong ones.
Instead each coordinate has a gain that restores its variance, and noise supplies what a gain of 1.5 times the
least-squares one cannot. In six bands of principal directions, decoded over true variance of the unit residuals was
0.95 to 1.01 on `rotated`, `patches` and Fashion-MNIST at D = 0.053.

The noise is the same for every unit residual. If long residuals are more concentrated than short ones, the weakest
directions gain weighted variance: 1.6 times on a 64-dimensional autoregressive process at D = 0.1, in a direction with
under 3% of the mean variance. On the two real data sets it stayed within 6%. A noise level per row would fix it for a few
bits a row, and is untried.

## What failed

- Iterating the step towards D and trusting the last update. With d = 1 or values of ±1, distortion jumps from 0 to 2,
  and the iteration could end on a step that quantized everything to 0.
- Falling back to the largest measured step that met D. On `overlap` at D = 0.15 it chose a step far too fine: 49.5
  bytes instead of 36.8. The search now fits the rate term first, then brackets the step.
