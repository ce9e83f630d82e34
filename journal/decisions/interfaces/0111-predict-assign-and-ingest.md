# predict, assign at small k, and ingest

All figures are from a loaded 32-core Zen 5 host.

## predict

Scores are now float32, and a row keeps that label if its lead exceeds a bound on the rounding errors. The others, 0.014%
here, use float64 as before. scikit-learn's check for non-finite values moved from the caller's thread into the batches.
The two changes were measured together. 2M x 128 rows, k = 200, five alternating runs at a load average of 33:

| Version | Wall time, s | CPU time, s |
|---|---|---|
| float64, batches of 2^21 values | 0.55 to 1.03 | 4.9 to 8.3 |
| float32, 2^22 | 0.72 to 1.02 | 4.7 to 5.1 |
| float32, 2^23 (chosen) | 0.38 to 0.62 | 3.1 to 4.2 |
| float32, 2^24 | 0.34 to 0.53 | 3.5 to 6.5 |
| scikit-learn | 0.41 to 0.50 | 4.2 to 5.3 |

The wrong guess was that halving the arithmetic would halve the time. At the old batch size it was slower: each NumPy call
gives up the interpreter lock and waits for it again, and the filter needs more calls. On 8 threads, scikit-learn is still
ahead: 0.46 to 0.65 s against 0.64 to 0.81, from 1.01 to 1.28. Twice its speed needs the int8 search, and so a compiled
module in a package that has none.

## assign at d = 64, k = 20

A row took 169 ns: 80 in the search, 55 to read and verify it, and the rest to write its label. FAISS's search alone takes
95 to 165 ns, so twice its speed stays out of reach.

| Change | Result |
|---|---|
| Prefetching the next 48 rows | The search is 16 to 38% faster on a 4 MiB batch, and up to 6% slower on rows in the L2 cache |
| Comparing only a panel's used lanes | The search is 3 to 5% faster; 10 to 23% at d = 16, k = 8 |
| Batches of 256 KiB instead of 4 MiB | 4 to 19% less CPU time in all. Not kept: it leaves larger k too few rows for several threads |

In three paired runs, the whole assign did 6.5 to 7.3M rows per CPU second, which equals FAISS. Before, it did 5.5 to 7.0M.

## Ingest on AVX2: no change

Registering a row of 256 values takes about 230 ns to project, 115 to order and write the sketch, 45 to read, and 20 each to
hash and to validate. The projection spends 70% of its time in a loop of 1,024 float64 multiply-adds that is at the limit of
the two FMA units. float32 products or a cheaper order would change every stored sketch file.

A tile of 6 rows by 2 vectors instead of 3 by 4 halves the loads of the projection matrix, but was 0 to 7% slower at d = 64 to
1,024.
