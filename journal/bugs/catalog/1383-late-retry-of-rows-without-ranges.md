# A late retry of an ingest from before the upgrade replaced newer rows

**Found by.** an independent test of the second attempt in [1001](../numerics/1001-holders-with-other-rounding-errors.md)

**Symptom.** An upgraded partition of 20300111 was replaced by the same rows with 20300112, and then by others. A late retry of the first ingest
replaced those.

**Cause.** After a collision, contents without recorded errors matched no input, so the retry got a new digest. Matching every input instead
would have refused each new date as a late retry.

**Fix.** The attempt is undone: a digest depends only on the input.

**Test.** `test_late_retry_of_rows_first_ingested_as_float32_replaces_nothing`.
