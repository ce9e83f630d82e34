# Open: prices that merge across a partition's files pass as an exact fit

**Found by** an independent test of the fix in [1423](1423-printed-float32-copies.md), which reopened it.

**Symptom.** Two CSV files have 200000.01 and 200000.02. Four distinct rows at k = 4 give 3 centers and a cost of 0. In one file they are refused.

**Cause.** A file's column is not compared if its values look like printed float32 values, as those with 7 or 8 digits often do.

**Attempt.** [0947](0947-values-merged-across-files.md) compared such columns, and so refused real float32 exports. The text cannot distinguish
the cases: 200000.02 is also the float32 export of 200000.01.

**Test.** `tests/interfaces/test_printed_float32_values.py`: `test_cost_of_zero_is_refused_if_prices_of_different_files_merge`, expected to fail.
