# A replacement's rounding errors refused an earlier job's rerun

**Found by.** an independent test of the fix in [0940](0940-rounded-constant-column.md); this is what [0945](0945-rounding-offsets-changed-results.md) leaves of it

**Symptom.** A job is done on a partition with the date 20300132, which float32 holds. The partition is replaced by the same rows with
20300133. `assign` and `rerun` of the job are then refused for rounding. If they are done, their results are unchanged.

**Cause.** Both partitions have one digest, and a site serves the newest copy of a digest, with that copy's recorded errors.

**Fix.** A done job's record has its rows' [offsets](1000-refused-constant-column.md). A job on the same versions copies them when it is
submitted, and does not repeat the check that those rows have passed.

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_replacement_with_equal_float32_values_changes_no_earlier_job`.

**Open.** Such a replacement has [no digest of its own](1001-holders-with-other-rounding-errors.md), so the newest copy's errors
still apply to `assign` on some of a job's sites, and to the rerun of an `assign` whose sites had different offsets.
`test_replacement_with_equal_float32_values_changes_no_assign_on_one_site` is expected to fail.
