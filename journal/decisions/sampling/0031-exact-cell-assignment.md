# Exact cell assignment with integer filters

## Problem and roofline

Every row needs its exact nearest of 7,500 seeds, which arrive in about seven batches. Scoring 16 pairs takes four
`vpdpbusd`. A loop of only that instruction corresponded to 1.9 to 3.6M rows/s per core on the shared Zen 5 host,
depending on its load. That is the ceiling without pruning. All times here are thread CPU time on that host and vary by
up to 1.7x, so changes were compared as a fraction of the ceiling, measured around each run.

## Design

1. Ingest orders sketches by hierarchical k-means, into tiles of 64 rows.
2. A block of 4,096 rows drops the seeds that are too far, and puts its rows and the other seeds on one int8 grid.
   Outlier rows get a grid of their own. Nothing is clamped, so a quantized distance bounds the true one from both sides.
3. A tile drops more seeds by the triangle inequality, and stores each row's best score per group of 16 seeds.
4. Pairs within the quantization error of the row's best are listed without branches and computed in float64: about
   8 pairs a row over all batches.

The grid is chosen per batch and not stored, because it must contain the seeds.

## Each change's own gain

125,000 rows of `nightly`, unless stated.

| Change | Before | After |
|---|---|---|
| Locality order (pairs scored per row) | 7,455 | 4,783 |
| The same on 1M rows: `nightly`; tight clusters; d = 3 | 7,467; 7,499; 7,494 | 3,758; 634; 113 |
| Switch a block to int16 when false candidates cost more than that would (outlier site) | 0.59M rows/s | 1.00M |
| AVX2: 7-bit grid with `maddubs` instead of an emulated `vpdpbusd`, measured together with int16 | 0.28M rows/s | 0.66M |
| Quantize float32 rows in float32 (fraction of the ceiling) | 0.58 to 0.66 | 0.66 to 0.70 |
| Bounds in float32, and no outlier pass for compact blocks | 0.66 to 0.70 | 0.72 to 0.76 |
| Blocks of 4,096 rows instead of 2,048 | 0.72 to 0.76 | 0.77 to 0.79 |
| Prefetch while ordering (build, 1M rows) | 112 to 189 ns a row | 83 to 140 |

## Wrong guesses and failures

- Separate grids for outlier rows seemed enough. On the site that holds the outliers they left 200 to 1,200 candidates a
  row: from far away, thousands of seeds are within one coarse step of each other. Hence int16.
- Summing lanes across vectors instead of reducing each vector, and skipping seed vectors with no nearby seed, gained
  no more than the noise.
- Groups of 32 seeds: 0.71 to 0.75, against 0.77 to 0.79 for 16.
- Slices of 8,192 seeds instead of 4,096: no difference above the noise.
- A better order buys little. Five Lloyd iterations on 64 rows a cluster scored 3 to 7% fewer pairs than two on 24.
  Clusters of 48 rows scored more pairs than clusters of 96, and clusters of 256 about as many, so 256 was kept.

## Result

Three runs each, d = 256, while other programs loaded the host. The ceiling was 1.9 to 3.2M rows/s.

| Data, 125,000 rows | M rows/s per core |
|---|---|
| `nightly` | 1.2 to 2.0 (2.9 to 3.0 in earlier, quieter runs) |
| `nightly`, 1M rows | 1.5 to 2.5 |
| `nightly`, the outlier site | 0.9 to 1.9 |
| `nightly`, AVX2 | 0.7 to 1.0 |
| 4,000 separated Zipf clusters | 1.4 to 2.6 |
| The same with 0.1% outliers | 1.7 to 2.1 |
| Overlapping, power-law spectrum | 1.1 to 2.1 |
| Unclustered | 1.5 to 2.1 |
| Tight clusters far apart | 1.8 to 3.2 |
| A timestamp column | 3.6 to 5.6 |
| Duplicates (4,000 seeds) | 5.4 to 8.3 |

One site of 37.7M rows, with sketches and state mapped from a cached file, took 21.8 s of wall time on one thread and
4.9 s on eight, on an overloaded host, with identical totals and 38 MB of anonymous memory. 150,000 seeds ran at 0.14M
rows/s.

## What is left

In 16 dimensions a cluster's radius is close to the distance between clusters, so exact bounds keep half of the pairs.
Scoring them takes about 45% of the time; copying a tile's seeds, listing, float64 and quantizing take about 10% each.
Even with no overhead, `nightly` would run at 4.5 to 6M rows/s. A large further gain needs an approximate rule that
ignores batching, such as comparing a tile only with the seeds nearest to its center. That is untried.
