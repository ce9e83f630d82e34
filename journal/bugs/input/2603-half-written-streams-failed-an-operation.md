# A half-written gzip file or Arrow stream failed an operation at once

**Found by** an independent test of the fix. These and Hadoop's `NAME._COPYING_` gave exit code 2, which a scheduler does not repeat.

**Cause.** Their readers did not tell truncation from other damage (journal 2451), and the listing did not know that suffix.

**Fix.** A gzip stream without its end, and an Arrow stream that fails at the end of its file, are truncated. A directory with a `._COPYING_` file is an unfinished write.

**Open.** A zero-byte `part-*.csv` beside a part with rows counts as empty, since Spark writes such parts. Requiring a later `_SUCCESS` would refuse copies of finished directories.

**Tests.** `test_site_waits_for_a_file_that_is_half_written`, `test_part_without_rows_hides_no_unfinished_write`.
