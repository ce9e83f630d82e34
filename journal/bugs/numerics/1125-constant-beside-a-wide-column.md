# A constant date was refused beside a wide column

**Found by.** an independent test of the fix in [1000](1000-refused-constant-column.md)

**Symptom.** Beside signup times of ten years, a job with the constant 20300131 was refused for rounding.

**Cause.** Its offset counted as negligible against the rows' total spread, but not against the clusters' cost.

**Fix.** The spread counts as at most 1, so an error above 2⁻²⁵ that all rows share is always an offset.

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_constant_column_is_corrected_beside_a_wide_column`.
