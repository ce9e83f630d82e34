# A valid quoted field of several lines could not be read

**Found by.** a review of the code

**Symptom.** A CSV file was refused if the lines of a quoted text field looked like complete rows, and no option read it.

**Cause.** The same bytes come from a writer that never quotes and has two stray quotes, for which reading them would lose rows.

**Fix.** The file is ambiguous, so it is still refused by default. The message names `--allow-multiline-fields`, which reads it.

**Test.** `CsvReaderTest.QuotedFieldWhoseLinesLookLikeRowsIsReadWithAnOption`.

**Cost.** One option.
