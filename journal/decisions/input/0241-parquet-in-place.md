# Ingest in one pass, and Parquet in place

## Problem

Parquet was decoded into a copy, which a second pass then sketched: 108% of the rows' bytes on the site's disk. In place, a
second pass would decode twice, and so would every deep read of a job.

## Ingest

One pass now fills a segment's buffer from any input, and validates, checksums and indexes it. The table has `ingest
--register` of 1,000,000 x 256 cached rows on one core of a busy 32-core EPYC host, in GB of rows per CPU second with the
process's start, for three alternating runs. Arrow's rate is that of `ParquetFile.iter_batches` on one thread.

| Input | Before | After | Arrow alone | Disk before | Disk after |
|---|---|---|---|---|---|
| `.npy` | 1.12, 1.11, 1.41 | 1.71, 2.58, 2.47 | | 7.0% | 3.7% |
| Parquet list with IDs | 0.28, 0.39, 0.30 | 0.68, 0.55, 0.60 | 0.67, 0.59, 0.73 | 108% | 3.7% |

Flat files stay below 4 GB/s. In a profile, the copy from the page cache takes about a quarter of the time, the
index's two float64 passes over a 64 MiB segment a third, and row checksums a tenth. Mapping the file would save only the
first, and needs a `SIGBUS` handler; it was not tried.

## Deep reads

Site CPU for one job on 600,000 x 256 rows with 4 threads, one run each. The Parquet file has one row group, as pyarrow
writes by default.

| Read path | k = 10 | k = 100 |
|---|---|---|
| Flat file | 0.8 s | 1.7 to 2.2 s |
| Arrow record batches, with readers kept between calls | 4.5 s | 9.9 s |
| Pages by value index | 1.3 s | 2.4 s |

With record batches, each thread decoded the row group from its start, and about half of Arrow's time goes to list levels.
Ingest has already checked that every list has d values, so row r starts at value r·d. A page filter then skips pages
without decompressing them, and no levels are decoded. The checksums still verify every row. Files with skipped rows, and
other column types, keep the first path.
