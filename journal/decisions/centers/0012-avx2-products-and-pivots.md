# Nearest-center search on AVX2, and from pivots

## Problem

On an AVX2 host the `nightly` job was bound by nearest-center search. The int8 filter was 79% of the solver's profile.

Figures are CPU seconds on a loaded Zen 5 host with AVX2 forced where stated, for `nightly` rows and k = 5,000. Old and
new ran side by side; ranges cover three runs.

## Products in int16

The old AVX2 step needed `vpsignb`, `vpmaddubsw`, `vpmaddwd` and `vpaddd`. Narrower codes alone would remove only the
first, and the two multiplications are the limit. Now rows are unsigned 8-bit codes, centers are signed 7-bit codes, and
the norm of 16 codes is bounded, so that by Cauchy-Schwarz eight steps fit int16. The rows' offset cancels modulo 2^16.
The sums equal those of VNNI, and the tile grew from 4 x 2 to 6 x 2 vectors.

| Operation | Rows | AVX2, old | AVX2, new | AVX-512, old | AVX-512, new |
|---|---|---|---|---|---|
| `assign` | 750,000 | 6.5 to 7.7 | 4.5 to 5.0 | 2.5 to 2.7 | 2.5 to 2.8 |
| `update` | 750,000 | 2.7 to 3.3 | 1.4 to 1.9 | 0.8 to 1.2 | 0.7 to 0.9 |
| `assign` to 626 centers | 750,000 | 2.1 to 2.2 | 1.4 to 1.8 | 0.9 | 0.9 to 1.0 |
| Exact search, one run | 400,000 | 11.4 | 6.9 | 2.4 | 2.7 |

A row and an equal center no longer have equal codes. Subtracting twice each squared error keeps that estimate at or
below zero.

## Correlated rounding errors

A new test with rows on the diagonal of 128 columns put the tracker 1.4% above exact. Repeated columns have equal rounding
errors, whereas the probable margin assumed independent ones. The margin now uses the deviation measured along differences
of sampled rows, and the largest value of a row always gets an integer code.

## Pivots

`reassign` starts each row at the center nearest to its previous one, and scans that pivot's neighbors in order of
distance. With the strict radius, twice the row's distance, 45% of the rows have more than 256 neighbors; with sqrt(2)
times the distance, 14%. The smaller radius is used only where a sample validates it.

After anchors, `reassign` takes 2.5 to 3.1 s on AVX2 and 1.8 to 2.2 s on AVX-512, against the new `assign` above, at the
same cost to eight digits. The guess from the neighbor counts was a factor of 5; gathering rows by pivot and the rows that
fall back take the rest.

Rejected:

- **Pivots in `update`.** In one run each, 1.3 s against 1.8 s on AVX2, but 1.0 s against 0.8 s on AVX-512. The choice
  cannot depend on the instruction set, because it changes the result.
- **Pivots from the sketch cell for the first `assign`.** Not tried: in 16 dimensions, the nearest of 7,500 seeds is
  estimated to lie in another cluster for most rows of small clusters.
