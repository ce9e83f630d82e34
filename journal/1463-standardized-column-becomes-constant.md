# Open: `relocated_ids` lists unchanged segments if a standardized column becomes constant

**Found by** an independent test of the fix in [1420](1420-changed-constant-with-outliers.md).

**Symptom.** A noise column of about 1,000 becomes 0. No label changes, but 11 of 12 IDs are listed.

**Cause.** By reading: the column's scale becomes 1, so the earlier centers' converted values in it dominate the matching.

**Status.** No fix has been tried. The matching could omit columns in which the new centers agree, but such a column also identifies the
segments that vanished with a category.

**Test.** `tests/interfaces/test_changed_constants.py`: `test_no_id_is_relocated_if_a_standardized_column_becomes_constant`, expected to fail.
