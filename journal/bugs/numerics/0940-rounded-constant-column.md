# A rounded constant column shifted the results

**Found by.** an independent test of the clients

**Symptom.** With a constant column of 20300131, `predict` gave 1.5 times the job's exact cost, and with a Unix time 543 times. With
nanoseconds, 2,005 of 3,000 labels differed from those of `assign`. The coreset was shifted too.

**Cause.** The rounding check omitted each column's mean error as a mere translation, but nothing translated the results back.
`solve`, a fit in the process and `assign` on later rows had the same omission.

**Fix.** Results are [corrected by recorded offsets](1000-refused-constant-column.md). An earlier correction was
[undone](0945-rounding-offsets-changed-results.md), and such jobs were refused in between.

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_constant_column_changes_no_cost_or_label`.
