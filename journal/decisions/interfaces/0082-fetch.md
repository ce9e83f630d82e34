# Fetching a large coreset

**Problem.** At k = 5,000 and d = 256 the coreset is 1.87 GB of float32. Fetching it as Parquet took 11 to 18 s, which is
comparable to the job itself.

Seconds on loopback, in three alternating runs, on 32 cores at a load average of about 60 from other work.

| Client | Before | After |
|---|---|---|
| curl, points only | 4.3, 4.0, 3.2 | 2.6, 2.5, 2.0 |
| Python `fetch_output` | 5.3, 8.5, 4.5 | 2.7, 2.4, 2.0 |
| `coreset fetch`, including fsync | 5.5, 4.6, 3.3 | 2.7, 2.9, 1.9 |
| `coreset fetch --format parquet` | 14.7, 18.2, 10.8 | 8.3, 6.9, 8.1 |
| That command's own CPU time | 11.5, 14.7, 8.1 | 7.6, 6.1, 7.1 |

1. **The coordinator decodes two parts ahead.** Decoding and TLS used to alternate. This is the whole gain of the first three
   rows. curl's own CPU time is now 1.7 to 2.1 s, so one client core is the limit.
2. **Parquet is written while the points arrive.** They used to be saved as `.npy`, read into memory in full and written
   again; the kernel spent 38% of the samples zeroing pages. This is the gain in CPU time, and memory no longer grows with
   the points.

The wrong guess was that Arrow's encoder settings mattered. In PyArrow, turning off statistics took 8.2 ns a value to 7.2,
and larger batches to 6.1. Only the first is used. What remains is one thread that encodes repetition levels and page
checksums; Arrow does not encode one column in parallel.
