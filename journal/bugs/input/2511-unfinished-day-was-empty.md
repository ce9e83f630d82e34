# A day that was still being written was ingested as a day without rows

**Found by** an independent test of a week of nights. A day's directory had no rows yet, while its table had `_temporary` beside yesterday's `_SUCCESS`, or the day had only `_started_1`,
a hidden file or a zero-byte file. The ingest committed an empty partition, for which no job waits, and the night was done on 4,000 of 6,000 rows. A CSV part beside `_started_1` was read too.

**Cause.** Each test for an unfinished write started from the data files: it compared their times with the marker's, or looked beside those that ended in `.parquet`. Without files, nothing was tested.

**Fix.** Databricks' markers are checked for every listed directory. An input without a non-empty file is complete only if neither it nor its table has a staging directory, and each of its
zero-byte or hidden files precedes a `_SUCCESS`. Placeholders such as `.gitkeep` are exempt, since people use them to create an empty day.
A missing day whose table has a staging directory is retryable too.

A directory that is really empty, with nothing in its table either, cannot be told from a day without rows. A hidden file beside complete files is still skipped, because a leading dot is the documented way to omit one.

**Test.** `test_day_that_is_still_being_written_is_no_day_without_rows`, `test_finished_day_without_rows_is_ingested` and `test_csv_part_of_an_uncommitted_databricks_write_is_refused`.

**Cost.** A site that marks a day without rows by a zero-byte CSV file now needs a `_SUCCESS` beside it, or an empty directory. A stale staging directory must be removed before an empty day is ingested.
