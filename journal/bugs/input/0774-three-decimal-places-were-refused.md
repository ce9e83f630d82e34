# Numbers with three decimal places were refused

**Found by.** an independent test of the client fixes

**Symptom.** Coordinates in the format `%.3f` were refused if semicolons separated them, or if zero was written as `0`.

**Cause.** [0755](0755-thousands-point.md) took either as evidence of a thousands point.

**Fix.** Only a nonzero integer below 1,000 in the same column is evidence. It stays open that a column whose values all have a
thousands point is read as fractions: its bytes are those of `%.3f`.

**Test.** `CsvReaderTest.PointThatMaySeparateThousandsNeedsAnOption`; the open case is an expected failure in
`tests/interfaces/test_ambiguous_files.py`.

**Cost.** None.
