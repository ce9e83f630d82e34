# `ingest_rows` refused a table with an empty chunk

**Found by** an independent test of recent fixes. The error was "negative bodyLength".

**Cause.** PyArrow writes an invalid message for an imported, empty slice of strings.

**Fix.** Record batches without rows are not written.

**Test.** `test_table_with_an_empty_slice_of_strings_is_ingested`.
