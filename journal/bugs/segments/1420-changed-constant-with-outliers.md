# A missing value in a changed constant column permuted a warm start's IDs

**Found by** an independent test of the fix in [1280](1280-outliers-taken-for-a-changed-constant.md), which caused it.

**Symptom.** A snapshot time advanced one day, and 1 to 30 of 6,000 rows had 0 in it. The segments stayed, but 75 to 100% of the labels changed.

**Cause.** The outliers inflated the standard deviation, so the earlier centers were not aligned, and the matching compared centers 86,400
apart in float32.

**Fix.** The matching no longer uses one value for the column. A column in which the earlier centers agree adds the same amount to a point's
distance from each, so each new center's nearest earlier center is found without it. `align_to_successors` gives each earlier center the value
of the closest such new center. A first version let three late rows with the old time take the ID of a segment of 12,500. A successor therefore
needs half of the earlier cluster's size, or half of the largest candidate's.

Agreement still means 1% of a distance between centers, since centers have quantization noise.

**Cost.** Two more searches of k by k centers if a constant has changed.

**Test.** `tests/interfaces/test_changed_constants.py`: `test_warm_start_keeps_its_ids_if_a_changed_constant_has_outliers`,
`test_late_rows_with_the_previous_constant_take_no_id`.
