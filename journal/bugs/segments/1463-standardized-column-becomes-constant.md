# `relocated_ids` listed unchanged segments if a standardized column became constant

**Found by** an independent test of the fix in [1420](1420-changed-constant-with-outliers.md).

**Symptom.** A noise column of about 1,000 becomes 0. No label changes, but 11 of 12 IDs are listed.

**Cause.** By reading: the column's scale becomes 1, so the earlier centers' converted values in it dominate the matching.

**Fix.** The matching measures such a column in its earlier scale, if that was larger. It does not omit the column, which also identifies the
segments that vanished with a category. Initial centers have no earlier scale, so the symptom remains with them.

**Test.** `tests/interfaces/test_changed_constants.py`: `test_no_id_is_relocated_if_a_standardized_column_becomes_constant`.
