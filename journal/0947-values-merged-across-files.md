# Values that float32 merges across files pass as an exact fit (open)

**Found by.** an independent test of the fix in [0940](0940-rounded-constant-column.md)

**Symptom.** Three files with a flag and the dates 20300111 to 20300113 gave 2 centers and a cost of 0 for k = 6. Their true cost is 600.
The same rows in one file are refused.

**Cause.** A cost of 0 is accepted unless ingest saw two values merge, and it compares values only within a file.

**Attempt.** Two rules on the recorded sums were considered, and neither was built. Refusing a cost of 0 whenever a column's errors differ
also refuses the prices 9.99 and 19.99 with k = 2. Refusing it only if the rounded column is constant misses a fourth date. A fix needs each
distinct value's error in the manifest and in the sites' measurements.

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_cost_of_zero_is_refused_if_rounding_merged_values[3]`, expected to fail.
