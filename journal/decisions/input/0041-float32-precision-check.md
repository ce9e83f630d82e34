# Refusing input that float32 cannot resolve

## Problem

Rows are stored as float32. A float64 column such as 1e9 + [0, 1) must not silently become a constant, but timestamps
over days, constants and tiny files must pass. The check must stream.

## Options

These were rejected on counterexamples, most of which are now tests.

| Rule | Counterexample |
|---|---|
| Spacing of float32 at the largest value against the range | Refuses constants, and float32 data that was widened to float64 |
| Variance of the rounding error against the variance | Squares of 1e-200 underflow, so such a column passes as constant |
| Statistics in float64 | 1e18 + [0, 50) as int64 is already constant in float64 |
| Range of the rounding error against the range, alone | Passes groups of width 1 at -1e9 and 1e9, and timestamps with a sentinel of 0. Refuses 1 + 1e-14 noise, and columns of three rows that are narrow by chance |

## Choice

The range rule on exactly computed errors, with three additions: a count of distinct values while a column has at most
32 float32 values, an exemption for float64 noise, and the widest column as the reference in files of under 16 rows.
Ordinary columns leave the distinct-value count after 33 rows. Reading 200,000 x 256 from the page cache took 0.10 s as
float64 with the check, and 0.04 s as float32.

## Limit

The check sees one file. A file with one hour of timestamps is refused even if the dataset spans months;
`--allow-precision-loss` is the remedy.

## Replaced

These rules passed 1.8e9 + 18·i for 600 rows, which spans 84 float32 values, although at k = 50 a cluster spans two. No
rule on one file can know that. Readers now only measure each column's error (`rounding_meter.h`), and the job compares it
with its cost (`column_rounding.h`). The counterexamples above remain as tests, except that a column of 1e-200 beside an
ordinary one is accepted, since it cannot change the cost.
