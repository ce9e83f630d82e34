# The export of a join was refused as a pivot table

**Found by** an independent test of the fix in [1486](../input/1486-numeric-second-header.md), which caused it. The file had `id,id,x,y` above `1,2,3.5,4.5`.

**Cause.** The check read only the columns with a repeated name.

**Fix.** A fraction in any column shows that the line is a row. A line of integers stays ambiguous.

**Test.** `CsvReaderTest.NumericSecondHeaderOfPivotTableIsRefused` has that case.
