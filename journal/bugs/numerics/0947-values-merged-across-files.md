# Values that float32 merged across files passed as an exact fit

**Found by.** an independent test of the fix in [0940](0940-rounded-constant-column.md)

**Symptom.** Three files with a flag and the dates 20300111 to 20300113 gave 2 centers and a cost of 0 for k = 6. Their true cost is 600.
The same rows in one file are refused.

**Cause.** A cost of 0 was accepted unless ingest saw two values merge, and it compares values only within a file.

**Fix.** The recorded sums cannot show which values merged, so a job, `assign` and `solve` judge the errors' size. A cost of 0 is refused if
a column's errors differ, and either a center reaches 2²⁴ there, where integers merge, or the errors exceed 1% of the rows' spread.
The prices 9.99 and 19.99 pass. Comparing with the least distance between centers was rejected: among 1,000 uniform values in one column,
two are expected to be about 10⁻⁶ apart.

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_cost_of_zero_is_refused_if_rounding_merged_values`.

**Cost.** At most k distinct Unix times with unequal errors are refused even if none merged; their centers would be off by up to 64.

**Second fix.** Ingest now also compares the values of a partition's files with each other, so 1000.10001 and 1000.10002 are refused in two
files as in one: `test_cost_of_zero_is_refused_if_small_errors_merged_values_of_different_files`. Exact values are left out, since one file may
hold float32 copies of another's: `test_exact_fit_accepts_a_file_with_float32_copies_of_the_values`.

**Open.** Fractions of different partitions or sites that merge below both limits still count as one value. The sums of their errors do not
tell them from one value and its float32 copy. Comparing the values themselves needs up to k·d of them from each site, and the byte budget
has no such term. `test_cost_of_zero_is_refused_if_small_errors_merged_values_of_different_partitions` is expected to fail.
