# A warm start permuted its IDs if the earlier job's constant had outliers

**Found by** an independent test of the fix in [1420](1420-changed-constant-with-outliers.md).

**Symptom.** One job has 3 zeros among 6,000 snapshot times. When the time advances, 83 to 100% of the labels change. The drift reports it.

**Cause.** One earlier center lies on the outliers, so `find_changed_constants` sees no constant, and the shift absorbs the other columns.

**Fix.** `find_inlier_centers` omits the centers with another value if most rows had one value and now have a new one. The others are aligned as before, and that
is kept only if most of them reappear at the new value. Without this check, large new segments in a zero-inflated column cost up to 11% of the labels ([1560](1560-comparison-of-id-matchings.md)).

**Cost.** In that case `changed_row_share` compares its sample with all earlier centers in float64, since it cannot omit the column.

**Open.** With standardization, many late rows make the earlier scale so large that the shift is no changed constant.
`test_standardized_ids_are_kept_if_both_jobs_have_many_late_rows` is expected to fail. An initial center that already has the new value has no size, and counts as a category.

**Test.** `tests/interfaces/test_changed_constants.py`: `test_warm_start_keeps_its_ids_if_the_previous_constant_had_outliers`,
`test_ids_are_kept_if_both_jobs_have_rows_of_another_day`.
