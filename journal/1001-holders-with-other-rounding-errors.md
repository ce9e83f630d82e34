# Holders of one digest can have different constants (open)

**Found by.** a review of the fix in [1000](1000-refused-constant-column.md)

**Symptom.** A replica replaces a partition that has the date 20300132 by the same rows with 20300133. The site's own node still answers,
and the centers have 20300132.

**Cause.** Both partitions have the same float32 rows, and so one digest. The catalog knows holders only by digest.

**Attempt.** Recording the offsets with the job protects later jobs on its versions, but the first job must take them from a holder. A digest
that covers the offsets was rejected: rows that a release has stored would no longer match the same file in a new ingest, so a repeated append
would count twice. Offsets in the catalog's partitions would change its stored format, and were not built.

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_holder_that_missed_a_replacement_with_equal_float32_values_does_not_answer`,
expected to fail.
