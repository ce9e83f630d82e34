# Open: a warm start permutes its IDs if the earlier job's constant had outliers

**Found by** an independent test of the fix in [1420](1420-changed-constant-with-outliers.md).

**Symptom.** One job has 3 zeros among 6,000 snapshot times. When the time advances, 83 to 100% of the labels change. The drift reports it.

**Cause.** One earlier center lies on the outliers, so `find_changed_constants` sees no constant, and the shift absorbs the other columns.

**Status.** No fix has been tried. Judging agreement only among the centers with nearly all weight is not enough: `align_to_successors` and the
earlier labels omit the column, which is valid only if all centers agree in it, and centers from a file have no weights.

**Test.** `tests/interfaces/test_changed_constants.py`: `test_warm_start_keeps_its_ids_if_the_previous_constant_had_outliers`, expected to fail.
