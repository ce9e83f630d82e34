# Appends that differed only before rounding were dropped

**Found by.** an independent test of the fix in [1000](1000-refused-constant-column.md)

**Symptom.** Three files had equal features and the dates 20300111 to 20300113. The second and third appends were acknowledged as
repetitions.

**Cause.** Duplicate detection compared only float32 rows.

**Fix.** Partitions and files are also compared by the [checksum of their errors](1001-holders-with-other-rounding-errors.md), within its
limits.

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_appends_that_differ_only_before_rounding_each_count_once`,
`test_float32_copy_of_an_append_counts_once`.
