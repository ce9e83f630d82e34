# Fill values in upgraded rows block jobs

**Found by** an independent test of the latest fixes.

**Symptom.** Release 0.1.0 ingested 6,000 exact float32 rows, 20 of them with the value 9999999. After the upgrade, jobs were
refused for rounding. Repeating the append with `--allow-precision-loss` changed nothing.

**Cause.** Format 1 has no rounding errors, so a site estimates them from each column's sum of squares, which the fill values
dominate. The option removed only recorded errors.

**Fix, in part.** The repeated append records errors of 0, which replace the estimate.

**Open.** Without the input files, the job stays refused. Estimating from the inliers alone was rejected: format 1 stores the same
bytes for a repeated fill value and for float64 values that round to it, whose lost scatter can exceed the cost of all other rows.
That would turn a refusal into a wrong answer.

**Tests.** `test_repeated_append_applies_allow_precision_loss_to_upgraded_rows`; `test_job_on_exact_fill_values_is_done` is
expected to fail. Release 0.1.0 added their dataset to the fixture `upgrade-1`.
