# Ordinary tables were refused as holding sums

**Found by** an independent test of the latest fixes.

**Symptom.** Up to 4% of Parquet files with two random columns were refused with "may hold sums", most often if they were sorted.

**Cause.** In [0777](0777-sums-among-other-statistics.md), one of two columns sufficed, in any of 36 pairs of rows. The tolerance,
0.1% of the summed magnitudes, is as large as the values from 1,000 signed rows on.

**Fix.** Only a match within 0.1% of the sum itself, or a column's first 0, is evidence. A row needs it in two columns, and a sum
of 4 times its largest term. The last line of CSV needs one of the two, with a lower factor below 16 terms. Of 7,200 random
Parquet files (8 distributions; 30, 200 and 2,000 rows), none is refused.

**Tests.** `test_random_rows_are_no_sums`.

**Open.** A last CSV line can still match by chance, mainly in a file of a few rows: `test_last_csv_line_that_equals_a_sum_by_chance_is_read`
is expected to fail. [0970](0970-sum-in-one-column.md) has the sums that this fix let through.
