# Rows between two stray quotes, and quoted numeric headers, were misread

**Found by.** a review of the manual and the journal

**Symptom.** The lines between `"big` and `32"` became one row. A header such as `"700","400"` became a row.

**Cause.** [1610](../../decisions/input/1610-input-rules-on-structure-and-names.md) deleted a check that fired on any two lines with a row's shape. Quotes were dropped before the header was detected.

**Fix.** A quoted field is refused if every one of its lines has the file's field count, and reading it as one would drop at least two numbers. `--allow-multiline-fields` reads it. Numbers that only line 1 quotes are names.
[2772](../../decisions/input/2772-equal-files-with-two-readings.md) lists what stays undecidable.

**Test.** `CsvReaderTest.StrayQuotesNeverMergeCompleteRows` and `NumbersThatOnlyTheFirstLineQuotesAreNames`; `test_omitted_rows.py`.

**Cost.** A field that embeds rows of its own file's shape needs the option, which the API has too.
