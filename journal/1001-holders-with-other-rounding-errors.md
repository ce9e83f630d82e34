# Holders of one digest had different constants

**Found by.** a review of the fix in [1000](1000-refused-constant-column.md)

**Symptom.** A replica replaced a partition that had the date 20300132 by the same rows with 20300133. The site's own node still answered,
and the centers had 20300132.

**Cause.** Both partitions have the same float32 rows, and so had one digest. The catalog knows holders only by digest.

**Fix.** Ingest records a checksum of the rounding errors' integer parts. If the site has had the name and the float32 rows with another
checksum, the digest covers the checksum too. Stale holders, late retries and pinned versions then follow their usual rules. Covering it
always was rejected: released rows and float32 copies would no longer match their files, so a repeated append would count twice.

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_holder_that_missed_a_replacement_with_equal_float32_values_does_not_answer`,
`test_late_retry_does_not_undo_a_replacement_with_equal_float32_values`.

**Cost and limits.** The manifest has format 4. Contents still count as equal if their errors have equal integer parts, since text exports
change the fractions; if either has no checksum, as with float32 input, `--allow-precision-loss` or an earlier format; or if the first
ingests of both overlap at two holders.
After such a replacement, an ingest of the rows without a checksum counts as a late retry, and needs a new `--key`.
