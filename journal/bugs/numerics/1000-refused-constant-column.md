# A job was refused for a constant date

**Found by.** a review of the fix in [0945](0945-rounding-offsets-changed-results.md)

**Symptom.** A job on clusters of unit width beside the constant 20300131, or a Unix time, was refused for rounding.

**Cause.** The check counted an error that all rows share, because nothing corrected the results for it.

**Fix.** A source row is a stored row plus offsets, which a job measures once and records. This differs from the undone attempt in four ways:

- Only a column whose errors are all equal has an offset. Rounding it to the source value removes the noise of the sums, so the division
  into files does not matter.
- The offsets are chosen before the solver runs. A warm start converts its centers by the difference of two known lists.
- Stored centers and coresets stay in the units of the rounded rows. Only the API adds the offsets.
- Jobs on the same versions copy the recorded offsets.

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_constant_column_changes_no_cost_or_label`,
`test_every_output_has_the_source_value_of_a_constant_column`, `test_assign_and_warm_start_use_the_source_value_of_later_rows`.

**Cost.** A coreset that needs its offsets is downloaded as float64. The algorithm version is 8, the protocol 6, stored centers 3 and Parquet
output 4. With offsets, `assign` sends up to 32 more bytes per column on each link, within its unchanged budget.
