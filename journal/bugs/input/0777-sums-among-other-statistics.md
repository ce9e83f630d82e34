# A row of sums was read if it was not the last line of a CSV file

**Found by.** an independent test of the client fixes

**Symptom.** Sums got a center of their own if a line of means followed them, if the file was Parquet, or if the other columns
of their row held 0.

**Cause.** [0754](0754-total-line-without-a-label.md) tested only the last row, only in CSV, and counted a 0 as a mismatch.

**Fix.** Every table of scalar columns is tested, except a file that is already registered. Each of the last 8 rows is compared
with the sums up to each earlier one of them. The new cases need 16 terms, and the evidence of [0880](0880-chance-sums-were-refused.md). The
first 0 of a column does not count. Powers of two, each of which is the sum of those above, are no longer refused.

**Test.** `tests/interfaces/test_ambiguous_files.py`: `test_row_of_sums_is_refused` and `test_powers_of_two_are_no_sums`.

**Cost.** A few operations per value of Parquet and Arrow columns; not measured.
