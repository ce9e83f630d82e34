# The center search at large k and d

Times are CPU µs a row on one core of an Emerald Rapids guest at 2.4 GHz, under a load of 50 to 200. Compared programs shared one
core. Rows are `embeddings`, and centers are three Lloyd iterations from random rows. AMX's rate varied 2.5-fold from second to second,
probably with the core's other thread.

## Roofline

Loops without loads multiplied 100 (AVX2), 300 (VNNI) and 1,000 (AMX) billion codes a second. A core reads 6 to 9 GB/s from L3.
The roofline is the scan of the subspace plus the float32 projection to it, without any surviving center.

| k, d | | AVX2 | VNNI | AMX |
|---|---|---|---|---|
| 5,000, 256 | Roofline | 5.4 | 1.9 | 0.9 |
| | Before | 8.2 | 3.8 | |
| | Now | 8.3 | 3.9 | 3.2 |
| 16,384, 1,024 | Roofline | 49 | 17 | 7.6 |
| | Before | 109 | 60 | |
| | Now | 93 | 41 | 27 |
| | `kRough` | 53 | 19 | 11 |
| 65,536, 1,024 | Roofline | 175 | 59 | 20 |
| | Before | 469 | 258 | |
| | Now | 274 | 136 | 101 |
| | `kRough` | 209 | 71 | 36 |

These are searches with alternatives, except `kRough`; exact ones take up to 20% longer. Without AMX, k = 5,000 is 1 to 5% slower than before.

## What the large tables needed

A tile of 24 rows read the whole 4 MiB subspace table from L3, which took as long as the VNNI products. And a mean of 580 of 16,384
centers survives the subspace: the median row has about 100, but 28% have over 500, because their cluster has that many centers or none.
Each survivor was another KiB from L3.

| Change | Gain |
|---|---|
| Tiles of 192 rows above 2 MiB of codes, with the next panel prefetched | Lets AMX run: a scan of 16,384 x 256 takes 6 to 15 µs, against 16 to 22 with VNNI. Tiles of 96 and 384 rows were within the noise |
| A tile's survivors are evaluated by ranges of 1 MiB of centers | 37 to 26 µs at k = 16,384; 136 to 93 at 65,536 |
| Short estimates also in all dimensions, and for neighbor lists | A search without a subspace: 96 to 42 µs. The lists of 65,536 centers: 56 to 18 s |
| No float32 copy of the translated centers | 273 MiB less at k = 65,536 |

An index takes about 6.5 bytes per value of the centers, and 4.3 KiB per center once it has neighbor lists: 260 MiB at k = 24,576.
Each searching thread adds 400 to 800 bytes per center. Finding the subspace takes 0.6 s at d = 1,024, whatever k is, so the rows that
justify it now fall with k.

## `kRough`

The 16 lane minima of the subspace nearly always include the nearest center, and the proof is 60% of the time. Without the proof, no
estimates are stored, and rows can be projected in int8. The cost rose by 0.02 to 0.06% on `embeddings` at k = 4,000 to 65,536, and by 0.45% on
`nightly`. So 384 rows of each request are searched both ways, and a loss above 0.15% selects the approximate search.
With 192 or 128 dimensions, `embeddings` failed that check.

## The sketch kernels

With 100,000 seeds, a row takes 2.1 µs in a call of 100,000 rows, against 0.6 with 10,000 seeds. A call also takes 22 ms to quantize
each pivot's seeds, and chunks have at least 65,536 rows where a site has that many. That is a few percent of a center search, and the products are
16 columns wide, too few for AMX. Nothing changed.

## What failed

- Writing one block's estimates while AMX multiplied the next was no faster than doing one after the other.
- Tiles of 48 rows at k = 5,000 cost 6% on VNNI and gained nothing with AMX, which now multiplies 2 x 12 rows there.
- Padding the panels to 64 columns for AMX cost the other targets cache. The rows have the zeros instead.
- Prefetching the next listed centers gained nothing.
- Subspaces of 192, 384 and 512 dimensions took 41, 45 and 50 µs where 256 took 37. At d = 256, 128 dimensions gain 8% with AMX and lose as much without.
- Skipping the neighbor lists when a sample shows that they resolve few rows: on `embeddings` they still resolve 27 to 50% and save up to 25%,
  which repays them at about 40 rows per center.
