# The encoded reservoir

## Problem

A relay held its reservoir as float32: 1.4 to 1.8 GB on `nightly`, in fresh pages that each job faulted in again.

## Options

| Option | Outcome |
|---|---|
| Keep the modulo codes, which are smaller | Not built. Every pass would pay for an inverse rotation |
| Decode blocks of rows into a matrix, and search that | Not built. A search block of 768 rows is 768 kB, and would evict the centers from the L2 cache |
| int8 residuals from the anchor, decoded one tile of 24 rows at a time behind `RowView` | Chosen. 310 bytes a row with all columns, and one search for matrices and slices |
| Columns as views into the slices | Not built. The copy takes 0.03 CPU s a relay, and keeps one row index for all users |

## Measurements

One of four relays, k = 5,000 and d = 256, on a host with four runnable threads per core. Variants ran at the same time. Repeated
runs differ by about 10%.

Opening 28 slices of 1.36M rows takes 0.08 CPU s for the checksums and page tables, or 0.04 s as huge pages, and 0.03 s for the columns.

The first version was slower than a matrix, because a pass in the order of the labels jumps between slices. User CPU s of the second round of a cold
refinement on `embeddings`, with 1.74M rows:

| Change | Before | After |
|---|---|---|
| From a float32 matrix to slices | 2.62 | 3.69 |
| Write files in units of 2 MiB, which ext4 then maps as huge pages | 3.50 | 3.08 |
| Prefetch a row's address 8 rows before its codes, and the rows of the reassignment gain | 3.84 | 3.01 |
| Prefetch the anchor too; dropped | 3.01 | 3.41 |
| From a float32 matrix to slices, in the end | 2.96 | 3.01 |

The first round then took 12.4 s against the matrix's 13.0, and both rounds on `nightly` 5.2 s against 5.5.

## Memory

The largest relay's peak anonymous MiB in a first job. The factors of `estimate_memory` are fitted to these runs, and no other run checked them.

| d, k | Rows of the relay | Measured | Formula, for those rows |
|---|---|---|---|
| 32, 1,500 | 1,640,000 | 438 | 491 |
| 256, 300 | 418,000 | 249 | 287 |
| 256, 1,200 | 1,310,000 | 463 | 533 |
| 256, 5,000 | 1,410,000 | 684 | 685 |
| 1,024, 150 | 210,000 | 399 | 410 |
| 1,024, 400 | 110,000 | 322 | 411 |
| 1,024, 1,500 | 410,000 | 597 | 661 |

At k = 5,000 the next two nights took 565 and 495 MiB. In the last row the peak is the pilot, at about 380·k·d bytes, and refinement takes half as
much. At large k·d, these two terms limit a relay, and the rows no longer do.
