# Three rows of sums were read, and a quoted first row was lost

**Found by** a review of [3022](3022-quoted-rows-thousands-and-subtotals.md).

| Symptom | Cause | Fix | What the bytes cannot decide |
|---|---|---|---|
| Three last rows labeled `Total` were read | Every run of three was a category | It is refused if the label can only mean sums, and at least as many rows precede it, without a repeated label in consecutive ones | Sums below grouped rows equal sorted brands such as `BP`, `Esso` and `Total` |
| `"0.5","7.25","3"` above unquoted rows became the header | Numbers that only line 1 quotes were always names | It needs `--header` or `--no-header` if it has a fraction, and its numbers neither ascend nor descend | Integers equal item numbers, and fractions in order equal wavelengths, as R quotes them |

**Tests.** `test_last_row_that_is_marked_as_sums_is_refused` and `CsvReaderTest.NumbersThatOnlyTheFirstLineQuotesAreNames`.
