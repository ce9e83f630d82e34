# Fitting and predicting in the Python process

## Problem

Every `fit` started a cluster, which took about 0.25 s, and `predict` was a second search, written in NumPy, that ignored
the CPU affinity and changed the process's BLAS threads. Both now call the C++ code through nanobind. Figures below are CPU
time on a busy Zen 5 host, from single runs or the best of three to five.

## When to use a cluster

| Rows x d, k; four cores | Temporary cluster | In process |
|---|---|---|
| 2,000,000 x 8, 8 | 1.3 s | 1.3 s |
| 500,000 x 64, 100 | 3.5 s | 1.1 s |
| 1,000,000 x 128, 100 | 6.1 s | 4.6 s |
| 500,000 x 256, 300 | 18.6 s | 5.0 s |

The guess was that the cluster would win from 2²³ values. It never did, because the solver samples too. The limit of 2²⁶
values is therefore for memory: a fit in process copies the rows twice, and its coreset is all of them.

## Small fits

In process, 1,000 x 8 with k = 8 still took 121 ms against scikit-learn's 2.7. The time went to restarts. On 240 small
problems, the cost was compared with the median of three greedy k-means++ runs:

| Restarts, starts on a summary | Mean time | Worst cost ratio | Above 1.01 in 1,000 other problems |
|---|---|---|---|
| 8, 64 | 132 ms | 1.0000 | Not run |
| 4, 2 | 38 ms | 1.0008 | Not run |
| 4, 0 | 29 ms | 1.0008 | 0 |
| 2, 0 | 16 ms | 1.0008 | 5, up to 1.09 |
| 1, 0 | 9 ms | 1.042 | Not run |

Two restarts looked sufficient until the second set, where three also missed twice. The solver makes four, and scales the
summary's starts with the rows per center. That example then took 54 ms. The rest of the gap is the price of the floor.

## Prediction

The index searches float32 rows. A float64 row keeps that label if its rounding error is under 5e-6 of its distance, and is
otherwise searched exhaustively in float64. With few centers the exhaustive kernel is the faster one: for 1,000,000 x 8 and
k = 8 it took 18 to 26 ms against 47 to 57. It serves models of up to 256 values; at 2 x 128 the two were level.

`transform` computes differences, not dot products, so it needs no second pass for cancellation. At d = 256 and k = 500
it took 2 to 7 times as long as scikit-learn's matrix product.

## Libraries in the wheel

conda's TBB needs a newer libstdc++ than Debian 12 has, and NumPy may have loaded the system's first, so the wheel renames the
extension's five libraries. Python 3.11 has no stable ABI for nanobind, so a wheel serves one minor version.
