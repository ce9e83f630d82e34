# A half-written file failed an operation at once

**Found by** an independent test of a week of nights. A Parquet file without its footer gave exit code 2, which the nightly script does not repeat.

**Cause.** Truncation was always bad input.

**Fix.** In an operation's process, a Parquet, Arrow, `.npy` or vector file that ends before its format does is `unavailable`, so the leader repeats the command until the site timeout. A file that stays truncated now takes that long to fail, with exit code 3.

**Open.** Arrow reports a truncated gzip file or Arrow stream like any other damage, so those still exit with 2.

**Test.** `test_site_waits_for_a_file_that_is_half_written`.
