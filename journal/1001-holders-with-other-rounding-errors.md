# Holders of one digest had different constants

**Found by.** a review of the fix in [1000](1000-refused-constant-column.md)

**Symptom.** A replica replaced a partition that had the date 20300132 by the same rows with 20300133. The site's own node still answered,
and the centers had 20300132.

**Cause.** Both partitions have the same float32 rows, and so had one digest. The catalog knows holders only by digest.

**Attempt, undone.** Ingest recorded a checksum of the rounding errors' integer parts, and the digest covered it after a collision. An
independent test showed that this was worse: a CSV export or float64 copy of values above 2²⁴ has other errors, so the same rows counted
twice or were refused at a replica (`tests/interfaces/test_rounded_copies.py`). Covering the checksum always has the same effect.

**Fix.** Ingest records the rounding errors of the minimum and maximum of columns that reach 2²⁴. Unlike a checksum, those can be compared
with a tolerance, and with the errors that a printed float32 value has. An input takes the digest of the site's partition that it
matches. If it matches none and its digest is taken, the digest also covers the errors. The values themselves are not stored, since the
catalog outlives a purge. A holder derives the constant of an upgraded partition from its sums of errors.

**Test.** `test_holder_that_missed_a_replacement_with_equal_float32_values_does_not_answer`,
`test_late_retry_does_not_undo_a_replacement_with_equal_float32_values`, `test_each_date_counts_once_after_a_restore`, `SourceIdentityTest`.

**Cost.** Manifest format 5 and job store version 5, with up to about 1 KB more per file and partition that has such columns. A float32 copy
of the constant 20300131 that is stored beside wider types, or as text, now counts as other contents: it is equal to a true input with
20300132, so no rule can be right for both.

**Open.** Other differences [still count as equal](../docs/data-versions.md#equal-contents). 1000.10001 against 1000.10002 is what an export
with fewer digits causes too, and comparing every value is the attempt above. A float32 input has no such difference left to compare. Two
holders' overlapping first ingests do not see each other's errors; a digest that always covered them would separate CSV from Parquet.
`test_appends_that_differ_only_in_small_or_inner_values_each_count_once` is expected to fail.
