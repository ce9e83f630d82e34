# A pivot table's second header was clustered as a row

**Found by** an independent test of the clients. pandas wrote `spend,spend,spend` above `2028,2029,2030`. That line got a center, and every label was off by one row.

**Cause.** A second header was recognized only below empty names, and only without numbers.

**Fix.** A file is refused if adjacent columns have one name, and all such pairs have ascending integers in the next line.
Refusing every repeated name would also refuse the export of a join.

**Test.** `CsvReaderTest.NumericSecondHeaderOfPivotTableIsRefused`.

**Cost.** A real first row of that form needs distinct column names.

**Open.** Fractional or unsorted labels, or one label below distinct names, still look like a row, as other ambiguous numeric headers do.
