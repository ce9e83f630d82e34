# uint64 and decimal IDs returned as text

**Found by.** a review of the manual and the journal

**Symptom.** Labels could not be joined with the input without a cast.

**Cause.** IDs are stored as int64 or as text, and a third type would have refused the next ingest into a stored dataset.

**Fix.** They are still stored as text. The schema has `id_format`, which refuses no ingest, and outputs cast to it. Decimals of one scale get the largest precision, and any other mixture is text. So a dataset with rows of an earlier release keeps text until all are replaced at once.

**Test.** `test_id_types.py`, `test_predicted_files.py`.

**Cost.** One optional field. A program that expects text from a new dataset must cast. `predict` opens files with such IDs twice.
