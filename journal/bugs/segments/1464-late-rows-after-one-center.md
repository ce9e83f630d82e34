# Open: after a job with one center, late rows take its ID

**Found by** an independent test of the fix in [1420](1420-changed-constant-with-outliers.md).

**Symptom.** From k = 1 to 2, a constant changes for 6,000 rows and stays for 3. The 3 get ID 0.

**Cause.** `find_changed_constants` compares ranges and shifts with distances between earlier centers. One center has none.

**Status.** One center does not show which columns were constant. A segment that shrinks to 3 rows beside a new one of 6,000 gives the matching the same centers
and sizes, and there the 3 must keep the ID. A fix needs the earlier rows' variance in each column, and none was built.

**Test.** `tests/interfaces/test_changed_constants.py`: `test_late_rows_do_not_take_the_only_id`, expected to fail.
