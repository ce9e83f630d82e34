# A rounded constant column shifted the results

**Found by.** an independent test of the clients

**Symptom.** With a constant column of 20300131, `predict` gave 1.5 times the job's exact cost, and with a Unix time 543 times. With
nanoseconds, 2,005 of 3,000 labels differed from those of `assign`. The coreset was shifted too.

**Cause.** The rounding check omitted each column's mean error as a mere translation, but nothing translated the results back.
`solve`, a fit in the process and `assign` on later rows had the same omission.

**Fix.** A mean error that is most of a column's squared error is added to the centers and the downloaded coreset, or to
`feature_mean`. Any other now counts in the check. Stored centers describe the source rows, so a warm start and `recluster` subtract
the offsets, and in `assign` each site subtracts its own. The meter sums differences from the first row's errors, and a scatter
within the sums' cancellation error counts as 0; otherwise that noise refuses a constant in nanoseconds.

**Test.** `tests/interfaces/test_rounding_offsets.py`.

**Cost.** Such a job's downloaded coreset is float64, and twice as large. It stores one more blob of d values. Parquet output has
format 4. Rows from `--allow-precision-loss` or release 0.1.0 have no recorded errors, and are not corrected.
