# A fit in memory lost the order of `init` if a constant column changed

**Found by** a search for the cause of [1420](1420-changed-constant-with-outliers.md) in the other callers of `match_centers`.

**Symptom.** With equal segments and a Unix time that advanced one day, 84 to 100% of the labels changed.

**Cause.** Only the coordinator handled changed constants. In `solve_rows`, the shift absorbed the other columns in float32.

**Fix.** `solve_rows` orders its centers as a job does if a constant has changed.

**Test.** `tests/interfaces/test_changed_constants.py`: `test_fit_in_memory_keeps_the_ids_of_its_initial_centers`.
