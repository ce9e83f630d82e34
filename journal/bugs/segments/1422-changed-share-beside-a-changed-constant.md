# `changed_row_share` was 0.92 although no label changed

**Found by** an independent test of the fix in [1280](1280-outliers-taken-for-a-changed-constant.md), with the rows of
[1420](1420-changed-constant-with-outliers.md) and `--standardize`.

**Cause.** The earlier labels use the earlier scales. A constant column had the scale 1, so its shift absorbed the other columns in float32.

**Fix.** The earlier labels leave out changed constant columns, which are found in the earlier job's units.

**Test.** `tests/interfaces/test_changed_constants.py`: `test_changed_row_share_if_a_standardized_changed_constant_has_outliers`.
