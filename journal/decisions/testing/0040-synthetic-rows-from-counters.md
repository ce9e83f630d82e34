# Synthetic rows from counters

## Problem

The largest workload generates 30 billion rows on read, by random access, in 800 processes. A table of 5,000 x 256
centers would take 5 MB per process (4 GB on one host) and a cache miss per row. The aim was 100 ns per row.

## Design

A row is four scalars and three 64-bit keys (family, cluster, noise). The kernel expands each key with four AES rounds
on (key, coordinate block), so centers are recomputed for every row and nothing depends on the vector width. A
bell-shaped value is a weighted sum of four random bytes: two multiply-add instructions, no transcendental function.
Equal weights would give only 1,021 levels and accidental duplicates at small d, so the weights are coprime. The only
table is an alias table of 8 bytes per cluster.

## Measurements

CPU time per row at d = 256, from `coreset generate export --part site-rows --rows 5000000 --output /dev/null` on one
Zen 5 core of a busy host, one run each:

| Kernel | AVX-512 | AVX2 |
|---|---|---|
| `AESRound` on whole vectors | 82 ns | 302 ns |
| Split into 128-bit halves once per block | 82 ns | 184 ns |

I expected the compiler to remove the extract and insert that Highway puts around each AVX2 round. It does not. AVX2
still misses the aim, because its baseline has no 256-bit AES.

A NumPy check on 40,000 sampled rows against the planted centers:

| | demo | nightly | full |
|---|---|---|---|
| Cost share of outliers | 40.9% | 39.9% | 40.2% |
| Rows whose second-nearest center costs under 1.05 times the nearest | 7.2% | 7.9% | 7.9% |
| Under 1.2 times | 17% | 18% | 18% |
| Largest site over the mean | 1.44 | 3.97 | 3.97 |

In 256 dimensions, centers one radius apart are still 16 standard deviations apart and do not overlap at all. Offsets
therefore go down to 0.1 radius, with more weight on the small ones.
