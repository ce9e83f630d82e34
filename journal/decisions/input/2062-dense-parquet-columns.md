# Parquet ingest without levels

## Problem

Ingest in place read Parquet at 0.46 GB/s per core. In a list column, 45% of the time went into turning definition and repetition levels
into validity bitmaps and offsets, although no value was null.

## Changes

CPU seconds for 400,000 x 256 float32 values, uncompressed, with the process's start; the best of four runs on a busy host. `.npy` took 0.22 to 0.26.

| Change | List | 256 columns |
|---|---|---|
| Before | 0.90 | 0.81 |
| Read values and levels with the column reader, and transpose 16 float32 columns at a time | 0.50 | 0.58 |
| Decode a page's levels only if their bytes differ from the last verified page's, and take the byte checksum from the decoder's reads | 0.38 | 0.55 |

Arrow's reader takes over at the first page with a null or a list of another length, so invalid rows keep their rules. The footer's null
count would be cheaper still, but a wrong one would shift values between rows.

GB/s per core from `bench/site --only ingest --ingest-rows 2000000`, as the median of three, at a load above 80 on 32 cores. A flat file had 1.48
in the first run and 2.07 in the second, so part of each gain may be the host's.

| Encoding | List, before | After | Columns, before | After |
|---|---|---|---|---|
| Plain | 0.42 | 1.24 | 0.51 | 0.76 |
| Snappy | 0.43 | 1.15 | 0.47 | 0.79 |
| PyArrow's defaults | 0.38 | 1.12 | 0.33 | 0.44 |
| Zstandard | 0.26 | 0.46 | 0.30 | 0.41 |

Zstandard adds 1.3 CPU seconds a GB. Columns pass through memory once more than a list, and PyArrow's dictionaries make their file half
as large again.

## No gain

- Batches of 2²⁰ to 2²² values instead of 2²³ for columns.
- Offsetting the columns' buffers against cache set conflicts.
