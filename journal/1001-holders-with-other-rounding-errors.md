# Holders of one digest had different constants

**Found by.** a review of the fix in [1000](1000-refused-constant-column.md)

**Symptom.** A replica replaced a partition that had the date 20300132 by the same rows with 20300133. The site's own node still answered,
and the centers had 20300132.

**Cause.** Both partitions have the same float32 rows, and so had one digest. The catalog knows holders only by digest.

**Attempt, undone.** Ingest recorded a checksum of the rounding errors' integer parts, and the digest covered it after a collision. An
independent test showed that this was worse: a CSV export or float64 copy of values above 2²⁴ has other errors, so the same rows counted
twice or were refused at a replica (`tests/interfaces/test_rounded_copies.py`). Covering the checksum always has the same effect.

**Open.** Comparing only the offsets of constant columns is untried.
`test_holder_that_missed_a_replacement_with_equal_float32_values_does_not_answer` and
`test_late_retry_does_not_undo_a_replacement_with_equal_float32_values` are expected to fail.
