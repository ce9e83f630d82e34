# A new segment in a formerly zero column took the ID of an unchanged segment

**Found by** an independent test of the fix in [1420](1420-changed-constant-with-outliers.md), which caused it.

**Symptom.** With 100 segments and 10 new ones, 4 to 6 segments lost their IDs, from `--initial-centers` or in a warm start on a sixth as many rows.

**Cause.** A successor needed half of the earlier cluster's size or of the largest candidate's. That rule is for late rows, but it also
excluded a small, unchanged segment beside a larger new one.

**Fix.** The rule applies only if most rows have shifted in a constant column, by more than the least distance between earlier centers. Those
jobs now lose no ID.

**Cost.** One more search of k by k centers if a constant has changed. If the new segments have most of the rows, the unchanged rows still
count as late.

**Test.** `tests/interfaces/test_changed_constants.py`: `test_new_segment_in_a_zero_column_takes_no_id_on_fewer_rows`,
`test_new_segment_in_a_zero_column_takes_no_id_of_the_initial_centers`.
