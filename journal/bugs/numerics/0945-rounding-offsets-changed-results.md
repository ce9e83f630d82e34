# Rounding offsets broke warm starts and reruns

**Found by.** an independent test of the fix in [0940](0940-rounded-constant-column.md)

**Symptom.** Each warm start on the same rows moved a constant date by 1, and that of an exact fit was refused. A rerun failed, and
`assign` gave another cost, after a replacement whose values round to the same float32. Weighted rows in seven files gave another digest
than in one.

**Cause.** That fix added each column's mean rounding error to the results. A warm start subtracted it even where the earlier job had
omitted it as negligible. No partition digest covers the errors, and the last bits of their sums depend on the division into files.

**Fix.** The offsets are removed, and the rounding check counts the mean error instead. Downloaded coresets are float32 again, and Parquet
output has format 3. Sound offsets need exact sums that the partition digest covers. Sites find versions and holders by that digest, so
rows that a release has stored would no longer match the same rows in a new ingest. That was not built.
[Recorded offsets](1000-refused-constant-column.md) have since replaced the refusal.

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_warm_start_on_the_same_rows_changes_no_center`,
`test_replacement_with_equal_float32_values_changes_no_earlier_job`, `test_digest_does_not_depend_on_the_division_of_weighted_rows_into_files`.
