# A thousands point was read as a decimal point

**Found by.** a test with variants of CSV files as spreadsheets save them

**Symptom.** In a column of `950` and `6.031`, the second value was read as a fraction.

**Cause.** Each field was parsed by itself, and `6.031` is a valid number.

**Fix.** If every point in the file is followed by exactly three digits and could separate thousands, the file is refused when
such a column also has short integers other than 0. `--decimal-point` reads it as fractions. A column with three decimal places
throughout is the ordinary output of `%.3f`, and is read as before ([0774](0774-three-decimal-places-were-refused.md)).

**Test.** `CsvReaderTest.PointThatMaySeparateThousandsNeedsAnOption`.

**Cost.** One option. The check ends at the first field that shows a decimal point.
