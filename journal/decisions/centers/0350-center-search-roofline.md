# The center search against its roofline

Times are CPU time on one core of a Zen 5 host at a load of 50 to 200. The programs ran alternately, and repeated ratios
differed by up to 30%. Unless stated, k = 5,000 and d = 256. "AVX2" is that path on the same host.

**Roofline.** VNNI multiplies 128 codes a cycle. At an assumed 3.7 GHz, a flat scan needs 2.7 µs a row, a scan of 80 dimensions
0.85, and the projection to them 0.17. The products are 73% of the subspace scan, and that scan is 35 to 59% of `assign`.

## Outliers

In a test region that held the outliers, 89% of the anchors and 78% of the centers were among them, but only 14% of the rows.
The other rows scanned all those centers, and the outliers' failures switched the subspace filter off for whole blocks.

The tables are now sorted by norm. A tile skips the norms above twice its rows', and the flat scan descends until the remaining
norms are too low. Then each filter was made to run on all rows before the next, with one margin per panel. Speed over the
previous code, on inputs recorded at the relay:

| Search | Order by norm | With one pass per filter |
|---|---|---|
| Anchors, k = 7,500 | 1.70 | 1.51 and 1.85 |
| First refinement round | 1.49 | 1.50; 1.64 on AVX2 |
| Hints without alternatives, as in calibration | 1.37 | 1.48 and 1.61 |
| No hints, as in the solver | 1.97 | 2.2 |
| `nightly` without outliers, with hints | 0.97 | 1.14 and 1.40 |
| `embeddings` | 0.96 | 1.1 |

Outliers are isotropic, so their own flat scan remains.

## Few centers

Nanoseconds a row at d = 16 and k = 10, where the release takes 15:

| Design | Time |
|---|---|
| A candidate list per row | 61 |
| Finishing a tile's rows that have one clearly lowest estimate | 19 |
| SIMD lanes across rows, with the two lowest costs in registers | 14 |

Of 80 shapes with d = 2 to 768 and k = 2 to 5,000, ten remain slower than the release: k = 32 to 64 at d = 128 to 256 by up to
1.3 times, where transposing or quantizing the rows costs more than it saves, and k ≥ 2,000 at d = 8 to 50, usually by 1.05 to 1.2
times and once by 1.5. On isotropic centers with k = 2,000 the subspace took up to twice the release's time, so it now needs
2,560 centers and 192·d rows.

## `assign`

Rows per site CPU second over the release's, on a file of 500,000 rows, in four alternating pairs. The ratio reaches 2 only
for `nightly` on AVX2.

| Data | Before, in three pairs | AVX-512 | AVX2 |
|---|---|---|---|
| `nightly` | 1.11 | 1.44 (1.10 to 2.11) | 2.11 (1.96 to 2.31) |
| `embeddings` | 1.14 | 1.34 (1.16 to 1.47) | 1.59 (1.27 to 1.92) |

The search alone, over the release's, on AVX-512 and AVX2:

| Subspace dimensions | 64 | 80, chosen | 96 | 112 |
|---|---|---|---|---|
| `nightly` | 1.74, 2.06 | 1.75, 1.86 | 1.60, 1.84 | 1.50, 1.64 |
| `embeddings` | 1.37, 1.63 | 1.40, 1.62 | 1.42, 1.64 | 1.44, 1.57 |

## Ten times the centers

One `nightly` job with 40 rows per center, on 8 sites in 4 regions, took 29.9 CPU seconds on all nodes at k = 5,000, and 1,265
at 50,000. That is 42 times. Scans of all centers are 71% of the larger job, so only an index that is
sublinear on rows without a good hint would lower that much.

## What failed

- Unrolling the AVX2 chunks, prefetching inside the float32 scan, smaller tiles in few dimensions, and retrying the subspace
  filter after a run of failures gained nothing measurable.
- Sorting only the near centers built the neighbor lists 20% faster. But rows on a line then cost 0.013% more than the minimum,
  over the limit of 0.01%, probably because tighter lists expose losses that are too rare for the sample of 768 rows.
- In a NumPy model, bounding the remainders' cosine at 0.7 left 15 instead of 59 survivors on `embeddings`. That would save about
  13%, and does not hold in tight clusters. It was not built.
