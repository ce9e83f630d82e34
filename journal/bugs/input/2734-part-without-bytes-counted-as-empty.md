# A part without bytes counted as empty beside other parts

**Found by** an independent test of the fix for unfinished days. A writer had opened `part-1.csv`, and the ingest committed the day with only `part-0.csv`.

**Cause.** Such a file needed a `_SUCCESS` only if no other part had rows, since Spark leaves it for a task without rows.

**Fix.** Every local `part-*` file without bytes needs a marker: a later one in its table, or any in its own directory, whose times a copy changes. An object is visible only when complete, so it needs none.

**Cost.** Spark output whose marker was removed needs its empty parts removed too. A file that is cut at a row boundary still cannot be recognized.

**Test.** `test_csv_part_that_has_no_bytes_yet_is_awaited`.
