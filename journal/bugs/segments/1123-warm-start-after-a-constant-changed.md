# A warm start lost its IDs after a constant column changed

**Found by.** an independent test of the fix in [1000](../numerics/1000-refused-constant-column.md)

**Symptom.** With equal features, a constant Unix time that advanced by a day changed 50 to 100% of the labels.

**Cause.** The squared shift absorbed the other columns in the float32 distances of the solver and of the matching.

**Fix.** If the previous centers agree in a column, and the rows have moved there by more than the centers' diameter, both use the new
value. Drift distances still use the old one.

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_warm_start_keeps_its_ids_if_a_constant_column_changes_much`.
