# A replacement's rounding errors refuse an earlier job's rerun (open)

**Found by.** an independent test of the fix in [0940](0940-rounded-constant-column.md); this is what [0945](0945-rounding-offsets-changed-results.md) leaves of it

**Symptom.** A job is done on a partition with the date 20300132, which float32 holds. The partition is replaced by the same rows with
20300133. `assign` and `rerun` of the job are then refused for rounding. If they are done, their results are unchanged.

**Cause.** Both partitions have one digest, and a site serves the newest copy of a digest, with that copy's recorded errors.

**Attempt.** Taking the errors from the selected version instead of the newest copy cannot work: `find_selected_version` selects by digest
too, since holders number their versions differently. Adding the errors to the digest would change the digests of released data.

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_replacement_with_equal_float32_values_changes_no_earlier_job[1]`, expected to fail.
