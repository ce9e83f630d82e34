# Sketch precision and size

## Problem

A float64 sketch takes 128 bytes a row, which is 3.8 TB for 30 billion rows. A float32 sketch loses values near 1 beside
a timestamp near 1.7e9, and overflows when rows are near 3e38. Identical rows must also get identical sketches at every
site, or a seed drawn from one copy leaves the others a positive cost.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| float32 or int16 offsets from a block's origin | A row's sketch would depend on its neighbors, so copies would differ |
| float32 or float64 per segment, from column statistics | Two segments can decide differently; one sentinel value doubles a segment; outliers in every column hide a timestamp |
| float32 or float64 per row, from the row alone | Some ordinary rows take float64 needlessly |

## Decision

`Projection` computes in float64 and rounds to float32, unless the magnitudes of the row's non-zero values differ by more
than 2^16, or the largest is outside [2^-100, 2^100]. The segment stores whatever it is given without loss: float32
sketches first, then the others, with a 3-byte row index each.

| Data, d = 256 | Bytes a row |
|---|---|
| `nightly` | 67.7 |
| Power-law spectrum | 69.2 |
| A timestamp column | 131.0 |

The rule looks at magnitudes, not at spread. A column of 100,000 ± 1 beside a timestamp is still rounded away, and so is
a value near 1 beside 1e20, which float64 cannot resolve either. `get_rounding_cost` reports both cases.

The projection takes 108 to 140 ns a row at d = 256 in the quieter runs on a shared Zen 5 core, reading from memory.
Its 512 vector multiply-adds need 85 ns at 3 GHz, so it was not tuned further.
