# A rounded constant column shifted the results

**Found by.** an independent test of the clients

**Symptom.** With a constant column of 20300131, `predict` gave 1.5 times the job's exact cost, and with a Unix time 543 times. With
nanoseconds, 2,005 of 3,000 labels differed from those of `assign`. The coreset was shifted too.

**Cause.** The rounding check omitted each column's mean error as a mere translation, but nothing translated the results back.
`solve`, a fit in the process and `assign` on later rows had the same omission.

**Fix.** The check counts the whole squared error, so such a job is refused with the column's name. Only cosine on raw vectors still
omits the mean. Adding the mean error to the results was tried first, and [undone](0945-rounding-offsets-changed-results.md).

**Test.** `tests/interfaces/test_rounding_offsets.py`.

**Cost.** Such a column must be omitted or translated, or ingested with `--allow-precision-loss`. The check is a worst-case bound: at
ε = 0.05 it refuses a mean error above 1/80 of the rows' distance to their centers, which adds far less than ε to those centers' cost.
