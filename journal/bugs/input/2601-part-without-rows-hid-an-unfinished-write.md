# A part without rows hid an unfinished write

**Found by** an independent test of the fix. A day had a Parquet part of 0 rows, and its other part still had a hidden name. It was committed as empty, and the job read 1,000 of 2,000 rows.

**Cause.** The check for unfinished writes ran only if all files had zero bytes.

**Fix.** It runs if no file has a row. Hadoop's `.NAME.crc` beside `NAME` is no sign of a write.

**Cost.** Each input directory is listed once more, and its table once. Files are opened only if that shows a write: counting rows first read each unchanged partition from an object store again.

**Test.** `test_part_without_rows_hides_no_unfinished_write`.
