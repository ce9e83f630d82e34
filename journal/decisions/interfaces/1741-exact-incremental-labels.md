# Exact incremental labels

## Problem

An ordinary night searched every reservoir row among all centers, although under a tenth of the centers change. Labels from an earlier night may
replace that search only if they cannot change the result, so they must be exact.

## Design

A row keeps its label, its cost and a lower bound on its other costs. If its center is unchanged, only a changed center can take it. If its center
moved, it needs a full search only when the best changed center is above both its old cost and its bound.

| Option | Outcome |
|---|---|
| Store the previous centers with the labels | Not needed: a checksum per center says which changed. Each file then stands alone, and files of different nights mix |
| Lower all bounds by the largest movement, as Hamerly does | Not built. One relocation or one outlier's center voids every bound |
| Per center, the changed centers that no other exceeds in both nearness and movement | Chosen for later rounds |
| Skip rows by those bounds in the first round too, or store the last round's state | Not built. Bounds would fall every night until no row is skipped. The first round scans all rows, and its state is stored |
| Bounds as distances | Replaced by costs, which need no pass that widens them for rounding |

## Measurements

One relay of `nightly` with 1.36M rows, on a host with four runnable threads per core. The previous night is simulated by moving 388 centers, chosen
by their rows; with the job's own moves, 526 differ, and 64 in the second round. One slice of 28 has no labels. CPU s are user time.

| Limit on a bound, over the row's distance | From nothing, CPU s | Round 1: full searches | CPU s | Round 2: scanned rows | CPU s |
|---|---|---|---|---|---|
| 1, which is no bound | 4.6 | 172,403 | 2.02 | 1,357,295 | 0.55 |
| 1.05 | 4.4 | 51,466 | 1.49 | 1,013,906 | 0.40 |
| 1.2 | 5.0 | 51,466 | 1.57 | 939,130 | 0.42 |
| 1.4 | 5.4 | 51,465 | 1.61 | 701,517 | 0.34 |
| 2 | 5.9 | 51,453 | 1.72 | 621,111 | 0.33 |

The limit is 1.5. In a real chain of 30M rows, the third night had 280 changed centers, and searched only the new slice in full. Its second round
moved 56 centers, and scanned 3,277 of the four relays' 5.5M rows. A round without a move takes 0.035 CPU s. The second night
of a chain searches all rows, because a cold job stores no labels.

## Roofline

The simulated night has 2.7·10¹¹ int8 products, or 0.65 s at 128 per cycle and 3.3 GHz. The kernel took 1.1 s on the loaded host, and 38% of the 2.7 s of
opening and both rounds. Decoding, quantizing and filtering each scanned row took 30%, and fresh pages up to 20%. Reading the rows three times, for the
checksums, the scan and the means, is 1.1 GB, and no limit.

Computing a tile's scales before its codes, and scanning without a leading exact distance, gained under 5% together, which is within the noise.
