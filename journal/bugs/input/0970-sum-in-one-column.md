# A row of sums was read if only one column showed it

**Found by** an independent test of [0880](0880-chance-sums-were-refused.md).

**Symptom.** A sum beside means, or beside a rounded sum of signed values, got a center of its own.

**Cause.** Every match counted as equal evidence, however improbable it was.

**Fix.** A match of over 16 times the column's largest term suffices if most columns hold sums or means.

The first fix ignored the other columns. An independent test showed that it refused 37 of 60 valid files of 256 columns that ended in an outlier,
since each column was another chance to match.

**Tests.** `tests/interfaces/test_missed_sums.py` and `test_sum_of_a_single_parquet_column_is_refused`.

**Cost.** None of 7,200 random Parquet files is refused (8 distributions; 1, 2 and 8 columns; 30, 200 and 2,000 rows; half of them sorted).

**Open.** A single smaller sum is read as data, since sorted heavy tails match it more often.
`test_single_sum_that_is_10_times_its_largest_term_is_refused` is expected to fail.
