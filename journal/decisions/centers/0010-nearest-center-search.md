# Nearest-center search

## Problem

Each relay assigns 1.6M rows of 256 values to 5,000 centers several times, and the solver does the same on its sample.
The expansion `|x|^2 - 2 x.c + |c|^2` is fast, but wrong on tight clusters far from the origin, and the result must be
the same on AVX2 and AVX-512.

All figures are CPU seconds for 200,000 x 256 rows and 5,000 centers on Zen 5, on a host that other builds loaded.
Repeated runs differed by up to 50%, so only figures from one run are compared.

## Roofline

A loop of independent `vpdpbusd` ran at 5.9 billion a second per core at 3.0 GHz, and at 3.8 to 4.2 billion when the
host was busy. A full scan needs 20,000 per row: 0.68 s, or 1.0 s on the busy host. The first estimate, 0.53 s, assumed
a clock that this host does not reach. The exact search takes 1.05 s, or 1.42 s on the busy host: 65 to 70% of the peak.

## Design

- **An int8 filter, then exact distances from differences.** The filter computes the distance between the two quantized
  vectors, using their own norms. Its error is then proportional to the distance itself; with the original norms it is
  proportional to `|x| |c|`. A row that equals a center always passes.
- **Two error bounds.** `find_nearest_centers` uses the triangle inequality and is exact. The tracker uses 3.5 standard
  deviations of the rounding error. Its total cost was at most 2e-9 above exact on Zipf mixtures, overlapping clusters,
  image patches, a timestamp column and two-dimensional data.
- **A float32 filter for rows that int8 cannot resolve.** A row changes to it after more than 24 + scanned / 8 exact
  distances. This replaced a planned local origin per cluster, which would have to quantize the centers again for every
  cluster. With a timestamp column at d = 64, a search takes 0.65 s.
- **`update` keeps 8 candidates per row** and scans only the eighth of the centers that moved most, plus any that moved
  far. Neighbor lists per center were rejected without a trial: on unclustered data in many dimensions a row's second
  center is almost independent of its first. `update` takes 0.25 s against 1.6 s for a full scan, at a cost 1e-5 to 1e-4
  above exact.

## Prefix search

Strict pruning on a prefix of the columns was estimated at 1.4 times faster at best, and was not built. `PrefixSearch`
instead keeps the centers whose cost on a quarter of the columns is within 1.5 times the lowest, and tests that rule on
1,536 rows first.

| Data | Exact full scan | `assign` | Cost above exact | Sample test |
|---|---|---|---|---|
| `nightly` rows | 1.24 | 0.64 | 0 | accepted |
| Zipf mixture | 1.08 | 0.55 | 1e-9 | accepted |
| Overlapping clusters | 1.04 | 0.78 | 1e-6 | accepted |
| Image patches | 1.18 | full scan | | rejected: 1.6e-3 above exact |

The guess was a factor of 4. The prefix kernel is only half of the time; the rest finds and visits the close centers.
Factors of 1.3 and 1.8 instead of 1.5 made no measurable difference on the Zipf mixture.

## Peers

On one core, the exact search did 112,000 to 164,000 rows a second and FAISS 1.10 `IndexFlatL2` 29,000 to 40,000, in six
alternating runs (3.4 to 4.7 times). Labels agreed on all `nightly` rows and on 99.99% of the image patches.

AVX2 is 3.8 times slower than AVX-512: it needs two multiplications for half as many bytes.
