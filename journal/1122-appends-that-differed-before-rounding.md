# Appends that differed only before rounding were dropped

**Found by.** an independent test of the fix in [1000](1000-refused-constant-column.md)

**Symptom.** Three files had equal features and the dates 20300111 to 20300113. The second and third appends were acknowledged as
repetitions.

**Cause.** Duplicate detection compared only float32 rows.

**Open.** A [checksum of the errors](1001-holders-with-other-rounding-errors.md) made copies count twice, and was undone.
`test_appends_that_differ_only_before_rounding_each_count_once` is expected to fail.
