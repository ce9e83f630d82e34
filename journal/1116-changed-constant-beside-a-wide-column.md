# A warm start loses its IDs if a constant changes beside a wide column (open)

**Found by** an independent test of the fixes to rounding, with a Unix time that advances one day beside a column of 0 and 10⁵.

**Cause.** By reading: `align_constant_columns` moves the earlier centers only for a shift above their diameter. A smaller one can still hide
the narrow columns in float32 distances.

**Open.** Aligning every column without scatter is untried. `test_warm_start_keeps_its_ids_if_a_constant_changes_beside_a_wide_column` is
expected to fail.
