# Appends that differed only before rounding were dropped

**Found by.** an independent test of the fix in [1000](1000-refused-constant-column.md)

**Symptom.** Three files had equal features and the dates 20300111 to 20300113. The second and third appends were acknowledged as
repetitions.

**Cause.** Duplicate detection compared only float32 rows.

**Fix.** It also compares the [rounding errors of large columns' extremes](1001-holders-with-other-rounding-errors.md), of partitions and of
single files. They are recorded with `--allow-precision-loss` too. That entry has the limits.

**Test.** `test_appends_that_differ_only_before_rounding_each_count_once`, `test_each_source_value_counts_once_in_any_format_and_order`.
