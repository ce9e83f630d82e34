# Narrow rows

Sites stored every value as float32, so float16 embeddings doubled on ingest, and only float32 files could be read in place.

## The values decide the type

| Option | Outcome |
|---|---|
| Each reader reports its source type | `.npy`, Parquet and Arrow have no bfloat16, so those rows arrive as float32. Pixels in CSV or int64 would stay wide |
| A type per segment | Every read of a row needs a table of offsets |
| The narrowest type that holds all of a partition's values | Chosen |

The type is known only after the last row. The writer starts with the first rows' type, and converts the file in place, from its end,
when later rows need another. Float32 data leaves the narrow types in its first 1,024 values, and is never converted. Subtracting an origin
goes through the same writer.

Checksums, digests and row identities still cover float32 values, so no result or retry depends on the type.

A segment's index has the same records as before, in the narrowest type that holds them. A reader keeps an index's directory across a
rebuild, so a rebuilt index must equal the first. Partitions of earlier releases therefore keep float32 records, and a field of the layout
marks the new ones. Raising the index's seed instead would have made every site read all its rows once.

| 400,000 x 1,024, MiB | float32 | float16 |
|---|---|---|
| Copied, with the index | 1,638 | 810 |
| Registered | 54 | 25 |

The first writer found the type and converted in two further passes over a 64 MiB segment, which took 27% of a float16 ingest. It now does
both while a chunk is in the cache, and repeats the write only if the type changes.

## Vector files

`.fbin` and its siblings have a row count, so their size reveals truncation and a wrong extension, and the error names the extensions whose
layout fits. Only `.u8bin` and `.i8bin` cannot be told apart. At d = 2 and 8, a `.bvecs` file is also a well-formed `.fvecs` file with
denormal values, and is refused. Byte order marks, appended line ends, padding, gzip, big-endian or 64-bit headers, and Git LFS pointers were all refused.

## The generator

A row of d = 1,024 takes 1.4 µs, about a third of its ingest, and was left alone. But each daily partition built its own alias table, 1 MiB at
k = 65,536, which would be 28 GB on `large-k`. A site's partitions now share one.
