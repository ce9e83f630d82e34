# A warm start permuted its IDs if just over half of the rows had a new constant

**Found by** an independent test of the fix in [1280](1280-outliers-taken-for-a-changed-constant.md).

**Symptom.** After 6,200 rows with the next day's time joined 6,000 others, and k doubled, all unchanged rows got other labels.

**Cause.** The earlier centers moved to the column's mean, 43,000 from both groups, where float32 distances tie.

**Fix.** The solver's initial centers move to the mean only if the rows agree in the column too, to 1% of the shift. The matching is that of
[1420](1420-changed-constant-with-outliers.md). The unchanged rows keep their centers and IDs, even if the new rows are the majority.

**Test.** `tests/interfaces/test_changed_constants.py`: `test_unchanged_rows_keep_their_ids_if_most_rows_have_a_new_constant`.
