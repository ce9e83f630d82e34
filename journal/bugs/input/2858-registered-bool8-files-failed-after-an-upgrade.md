# Registered bool8 files failed after an upgrade

**Found by** an independent test of the clients. Every job failed on a Parquet file with an `arrow.bool8` column that `f3085ca` had registered.

**Cause.** Later releases convert that column to 0 and 1, and copy such a file, so its reader refused to select rows.

**Fix.** A file that an earlier release registered is read as that release read it, with the column as int8. Its checksums cover those values.

**Test.** `ParquetTest.Bool8ThatAnEarlierReleaseRegisteredIsReadInPlaceAsInt8`.
