# Open: after a job with one center, late rows take its ID

**Found by** an independent test of the fix in [1420](1420-changed-constant-with-outliers.md).

**Symptom.** From k = 1 to 2, a constant changes for 6,000 rows and stays for 3. The 3 get ID 0.

**Cause.** `find_changed_constants` compares ranges and shifts with distances between earlier centers. One center has none.

**Status.** No fix has been tried. One center does not show which columns were constant.

**Test.** `tests/interfaces/test_changed_constants.py`: `test_late_rows_do_not_take_the_only_id`, expected to fail.
