# A relay's memory at large k·d

## Problem

A relay needed about 380·k·d bytes for its float32 pilot: 6.4 GB at k = 16,384 and d = 1,024, against a limit of 2 GiB.

## Changes

| Holder | Bytes before, over k·d | Now |
|---|---|---|
| The pilot's rows | 192 | Fetched in batches, and encoded like a slice in an unnamed file |
| The pilot's codes, kept so that no row is sent twice | 36 | One unnamed file per slice, freed when that slice is stored |
| The explained share's 4·k residuals and their index | About 56 | Chunks of 32 MiB, with the same result |
| Lloyd iterations on the pilot | | Centers are rounded to float32, so their indexes have no offsets |
| A copy of the anchors and their labels | 6, and 8 bytes a row | Removed |

The sizes are calculated. The entry cache held 256 MiB and the remembered hashes 8 million rows, less than one plan at k = 65,536. Both now grow with the plan.

What remains is about 190 bytes a row and 55·k·d, in a dozen arrays of several modules, and comes to 2.3 GiB for `large-k-host`. Moving the reservoir's columns to a
mapped file by hand would have saved 380 MB, needed a second vector type, and still not have kept any limit. Instead `allocate_buffer` maps an unlinked file once the process's
anonymous memory has reached three quarters of `relay_memory_mib`. It trims the heap first, which held 300 MiB of free memory after the row model's training. The file's blocks are reserved,
so a full disk cannot raise SIGBUS; the buffer is then anonymous, and the limit may be exceeded. Admission still requires room for half of the arrays, since a host without spare page
cache would thrash. That half is a guess, and no run had less physical memory than its arrays.

## Measurements

The largest relay's peak anonymous MiB on a first night, with `embeddings` rows, d = 1,024 and fast links. The formula is fitted to the first four runs.

| k | Rows of the relay | Measured | Formula |
|---|---|---|---|
| 512 | 180,000 | 373 | 380 |
| 512 | 714,000 | 479, 493 | 477 |
| 1,024 | 1,430,000 | 671, 689 | 634 |
| 2,048 | 714,000 | 501 | 559 |
| 512, with a limit of 480 MiB | 714,000 | 374, and the same digest | 477 |
| 2,048, until the coreset step | 760,000 | 317; before: 760 | |
| 16,384, until the coreset step | 400,000, with 24,576 anchors | 1,103 | 1,272 |

A night that starts before the previous job's session is released took up to 842 MiB in the third row.

A relay now compares its slices' size with its disk before it fetches a row, and the refusal names both.

## Modulo codes at large k

More seeds lower the sketch cost, which sets a code's step, but not the distance to the reference. A NumPy model of `embeddings` and `nightly` at d = 1,024 gave these failure rates,
where 6% of the reservoir are allowed. Nothing was changed.

| Seeds | Against a row of the cell (pilot) | Against an anchor |
|---|---|---|
| 7,500 | 0.1% | 0.01% |
| 24,576 | 0.4% | 0.05% |
| 98,304 | 1.7% | 0.3% |
