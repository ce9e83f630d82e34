# Missing values of a one-column CSV file vanished

**Found by** an independent test of the clients.

**Symptom.** A file of 3,000 rows from Polars gave 2,700 labels and a `skipped_row_count` of 0.

**Cause.** Polars writes such a value as a blank line, and the reader skipped every blank line.

**Fix.** With one column, a blank line before a row is an invalid row, like a line of only delimiters. `\r\r\n` is one line ending.

**Test.** `test_blank_line_in_a_single_column_is_a_missing_value`.

**Cost.** A one-column file with blank lines for spacing needs `--skip-invalid-rows`.
