# `predict` gave wrong labels after an ingest had reordered columns without a header

**Found by.** a review of the manual and the journal

**Symptom.** After `ingest --feature-columns f5,f4,...`, the model took the same file's columns in the file's order.

**Cause.** Only `run` kept generated names. In a dataset they would refuse other sites' files, so the order was lost.

**Fix.** The schema has `column_order`, which refuses no ingest. A report lists it as the feature names, so `predict` asks for the option, as for a model of `run`. If files without a header differ in their order, the model takes columns by position: no order fits both.

**Test.** `test_predicted_files.py`, `test_column_order.py`.

**Cost.** One optional field. Earlier ingests did not record their order.
