# A warm start lost its IDs if a constant changed beside a wide column

**Found by** an independent test of the fixes to rounding, with a Unix time that advances one day beside a column of 0 and 10⁵.

**Cause.** `align_constant_columns` moved the earlier centers only for a shift above their diameter. A smaller one still hides the narrow
columns in float32 distances.

**Fix.** The same condition also applies to the least distance between two earlier centers. Aligning every column in which the centers agree
was rejected: a rare value can give the rows another mean there, and a warm start on the same rows would move every center.
Of 32 warm starts with shifts of 10 to 86,400, 8 lost IDs, and now none does. One took the solution from scratch, with matched IDs.

**Cost.** If a constant has changed, the coordinator compares all pairs of earlier centers. The algorithm version is 11.

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_warm_start_keeps_its_ids_if_a_constant_changes_beside_a_wide_column`.
