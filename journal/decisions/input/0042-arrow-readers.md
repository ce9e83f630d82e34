# Parquet and CSV through Arrow

## What Arrow did not do as expected

| Behavior | Consequence |
|---|---|
| With the stored Arrow schema, one null fixed-size list fails its whole batch ("Expected all lists to be of size=2") | The reader deletes `ARROW:schema` from the footer's metadata. All list and tensor types then arrive as plain lists, which also removed three code paths |
| CSV conversion fails a block on one bad value, and infers types from the first block | Fields are read as bytes and parsed with `std::from_chars`, so that one row can be named or skipped |
| Invalid CSV rows have no number when threads are on | One thread per file |

## Measurements

200,000 x 256 float32 values from the page cache, with validation and a checksum of the output, one run each on a busy
Zen 5 host. Peak memory includes 35 MB for an idle process.

| Format | File | Time | Peak memory |
|---|---|---|---|
| `.npy`, C order | 205 MB | 0.04 s | 36 MB |
| `.npy`, Fortran order | 205 MB | 0.07 s | 49 MB |
| `.fvecs` | 206 MB | 0.04 s | 36 MB |
| Parquet, list | 205 MB | 0.18 s | 74 MB |
| Parquet, 256 columns | 314 MB | 0.50 s | 522 MB |
| CSV | 559 MB | 2.3 s | 115 MB |

## Files as users save them

The first CSV reader refused lines of only spaces and a delimiter at the end of every line, and accepted a file of 0
bytes as having no rows. It now accepts the first two and refuses the third, which is what a failed export leaves. A
line of only delimiters stays an invalid row, because pandas writes a row of NaN that way.
