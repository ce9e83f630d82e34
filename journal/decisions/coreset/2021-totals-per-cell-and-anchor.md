# Totals per cell and anchor

## Problem

On every night each region sent three float64 weights per cell and two float32 values per anchor, and received a float64 factor per cell. At d = 256 that was
more than its means took after journal 2020.

## Design

The values are estimates, so they are rounded to about two bits beyond their sampling error, and each plane of bytes is compressed alone. The weights must
still sum to n: a relay rescales its rows to the rounded weight that it reported, and one float64 scale removes the factors' rounding.

Rounding them always was wrong. If the sites have read all rows, the counts are exact, and data with few distinct rows relies on that (359,999.75 rows for 360,000). Such jobs
send exact values.

## Measurements

MB between regions on the third night, with k = 1,000, d = 256 and 8M rows. The third row includes the fewer anchors of small regions.

| | `nightly`, 4 regions | 24 | Ratio | `embeddings`, 4 | 24 | Ratio |
|---|---|---|---|---|---|---|
| Before | 1.93 | 5.46 | 2.8 | 2.19 | 7.46 | 3.4 |
| Residual sums | 1.80 | 4.56 | 2.5 | 2.07 | 5.06 | 2.4 |
| These totals | 1.61 | 3.36 | 2.1 | 1.88 | 3.50 | 1.9 |
| Centers sent once (journal 2022) | 1.58 | 2.92 | 1.8 | | 3.47 | |

At k = 1,024 and d = 1,024 the ratio is 1.8. Of the 11.4 MB, 7.0 are rows and 3.6 are sums, at 1.2 bits a value. The remote share alone, 91% against 75%, makes the
ratio 1.2. A ratio of 1.4 needs sums that are predicted from the night before, which a relay with an empty store cannot compute.

## The first night

`nightly` at k = 5,000 on 200 sites takes 151.2 MB, of which 144.5 are parts and headers. A row takes 104 bytes and its attributes 1.1, so only fewer rows can reach 148.
An outlier's anchor travels exactly; quantizing those saved 0.5 MB, and was not kept.
