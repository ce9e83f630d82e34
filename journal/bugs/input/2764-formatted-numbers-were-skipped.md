# `--skip-invalid-rows` skipped exactly the large values

**Found by.** an independent test of the clients

**Symptom.** With `1’250.50`, only the rows below 1,000 were clustered. So it was with `1.2k`, `1_250`, Windows-1252 separators, and an unquoted `1,250.50` between commas.

**Cause.** Formatted numbers were recognized by a list of 13 symbols, and a row with too many fields was always skipped.

**Fix.** Every byte outside ASCII counts as formatting. A row is refused if its surplus fields equal the number of commas that stand before three digits.

**Test.** `test_omitted_rows.py`; `CsvReaderTest.FormattedNumbersAreRefusedAndNeverSkipped` and `UnquotedThousandsCommasAreRefusedAndNeverSkipped`.

**Cost.** A damaged row that has one of these forms by chance cannot be skipped.
