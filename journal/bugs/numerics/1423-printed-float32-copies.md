# An exact fit was refused if a CSV file held float32 copies of another file's values

**Found by** an independent test of the second fix in [0947](0947-values-merged-across-files.md), which caused it.

**Symptom.** Three distinct rows with 1/3, 2/3 and 1/7, written by pandas once as float64 and once as float32, were refused at k = 3.

**Cause.** Only a value without a rounding error counted as a copy, and 0.33333334 has one.

**Fix.** A file's column is not compared with other files if each of its values is its float32 value, printed with some number of digits.
One other value makes the whole column count.

**Cost.** Ingest prints up to 65,536 distinct values per partition, and one more per file and column. A column of short decimals, such as
1000.1, is what a float32 export of 1000.10001 looks like, so the two count as one value.

**Test.** `tests/interfaces/test_printed_float32_values.py`.
