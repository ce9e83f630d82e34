# One decoder for Parquet, Arrow streams and data frames

## Problem

Files and data frames had different rules: `fit(frame)` clustered row numbers and failed on vector columns. The file
reader used Arrow's C++ classes, but a Python extension that links them shares a process with whichever PyArrow the user
has, and brings about 60 libraries.

## Options

| Option | Result |
|---|---|
| Write the frame to a file and start the program | Keeps the 0.25 s of every small fit |
| Convert in Python with PyArrow | A second copy of column selection, null handling and Spark vectors |
| nanoarrow | conda-forge had no C package of it |
| Decode Arrow's C data interface directly | Chosen. It needs one header, and Parquet and IPC export to it without a copy |

## Parquet read rate

100,000 x 256 float32 values with IDs, written with PyArrow's defaults, from the page cache. CPU seconds on one core of a
busy Zen 5 host; each figure is the best of five reads, and the range is over three or four such runs.

| Layout | This reader | Arrow, batches of 2,048 rows | Arrow, whole table |
|---|---|---|---|
| One list column | 0.093 to 0.113 | 0.092 to 0.136 | 0.093 to 0.098 |
| 256 columns, batches of 2,048 rows | 0.247 to 0.302 | 0.179 to 0.217 | 0.095 to 0.120 |
| 256 columns, batches of 32,768 rows | 0.145 to 0.157 | | |
| The same, with prefetching in the transposition | 0.126 to 0.132 | | 0.086 to 0.119 |

With a list, decoding repetition levels inside Arrow takes most of the time. With scalar columns, short batches evicted
each column's dictionary between uses. What remains there is the transposition to rows, which Arrow does not do.

## Durations and keys

A duration is an int64 in Parquet, and only the stored Arrow schema has its unit. Converting to seconds would have mixed
units with rows that are already stored, so durations are refused, like timestamps.

Keys are recognized by being distinct, but so are incomes in a small file. The rule therefore also needs an order, a
density at which ten collisions are expected, or seven digits. A shuffled sample of a few hundred five-digit keys under a
neutral name still passes.
