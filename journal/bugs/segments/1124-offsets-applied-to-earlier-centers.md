# `assign` shifted the centers of an earlier release

**Found by.** an independent test of the fix in [1000](../numerics/1000-refused-constant-column.md)

**Symptom.** After an upgrade, `assign` of a job beside a constant time in nanoseconds put all rows in one cluster.

**Cause.** The job's missing offsets were taken for zeros, so its centers were moved by the rows' offset of 3.7·10¹⁰.

**Fix.** A transform records whether its offsets were measured. Other centers describe the rounded rows, as in their release, and so does
their `exact_cost`.

**Test.** `src/algorithm/analytics/rounding_offsets_test.cc`: `RebasesOnlyCentersWhoseOffsetsWereMeasured`.
`tests/stored_formats/test_stored_formats.py`: `test_centers_without_measured_offsets_have_the_cost_of_the_rounded_rows`.
