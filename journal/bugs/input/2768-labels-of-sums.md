# The label of a row of sums was judged by the last row and the first column alone

**Found by.** an independent test of the clients, and a code review

**Symptom.** A first column that is always `All` was refused whatever the options. `Total` in a later text column of Parquet was read as data, and so was the grand total of SQL's `ROLLUP`, whose label is null.

**Cause.** Nothing compared the last label with earlier ones, and Arrow's readers decoded only the first text column.

**Fix.** `LabelColumn` follows every text column in all formats. Sums follow their terms, so a label of the first row or of two consecutive rows is data. Any earlier occurrence was rejected as the rule, since joined reports each end with `Total`.
A last row is also refused if it alone, after three or more rows, has an empty first column.

**Test.** `test_feature_selection.py`.

**Cost.** An ingest of scalar columns from Parquet decodes all text columns: reading a million rows of 20 floats and 4 strings took 0.63 CPU seconds instead of 0.36. A group without a name that is sorted last must be moved up.
