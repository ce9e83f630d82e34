# Modulo and difference coding

Data and host are those of [0020](0020-residual-coding.md).

## Modulo coding

A row of 256 values takes 198 bytes instead of 1,024. On one core, encoding took 0.25 to 0.57 µs and decoding 0.36 to
0.77 µs, depending on the host's load. The rotation is one round of sign flips and a Walsh-Hadamard transform (two
overlapping rounds if d is not a power of two). The modulus leaves 16 standard deviations of margin, so more rounds would
add only time. It uses AVX2 without dispatch; AVX-512 was not tried.

- The checksum alone is not enough. Beside a column of 1e30, a small column vanishes in the float64 rotation on both
  sides, and the checksum would match a wrong row. The sender marks rows more than 2^44 steps from the origin as undecodable.
- d·step²/12 overstates the error when the step is below the float32 spacing, because rounding then restores the
  original value. The decoder counts only the columns where it does not.

## Difference coding

5,000 x 256 values, with each row's tolerance a fraction of its squared difference:

| Tolerance | Bits per value, `mixture` | `overlap` | Error over tolerance |
|---|---|---|---|
| 0.3 | 1.32 | 0.96 | 0.85 to 0.99 |
| 0.05 | 2.47 | 2.13 | 1.00 |
| 0.001 | 5.26 | 4.88 | 1.00 |

On 8 threads, encoding took 4.4 to 5.5 ms and decoding 3.6 to 3.9 ms. Rows are not rotated: a scale per row plus a scale per
column selects the entropy table, so a timestamp column costs bits only for itself. The common offset is a median,
since one outlier moves a mean. The trellis of 0020 should save about 0.2 bits per value here, and is untried: these
messages are a small part of a job's bytes.
