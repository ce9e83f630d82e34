# A float32 copy, and a repeated file after an upgrade, counted twice

**Found by.** an independent test of the second attempt in [1001](1001-holders-with-other-rounding-errors.md)

**Symptom.** A frame with the constant 1800000033 and its float32 copy both counted if they also had an int64 column. So did an unchanged file
with weights of 1e-12, which an earlier release had appended together with another date.

**Cause.** The copy's error of 0 counted as another source value. For the upgraded file, the partition's weighted mean error stood in for its own.

**Fix.** The attempt is undone: duplicate detection compares only float32 rows, IDs and weights.

**Test.** `test_float32_copy_with_an_integer_column_counts_once`. The second case needs an earlier release's program, and was rerun with 6a70870.
