# Fill values in upgraded rows block jobs

**Found by** an independent test of the latest fixes.

**Symptom.** Release 0.1.0 ingested 6,000 exact float32 rows, 20 of them with the value 9999999. After the upgrade, jobs were
refused for rounding. Repeating the append with `--allow-precision-loss` changed nothing.

**Cause.** Format 1 has no rounding errors, so a site estimates them from each column's sum of squares, which the fill values
dominate. The option removed only recorded errors.

**Fix.** The repeated append records errors of 0, which replace the estimate. If a partition has a magnitude of 2¹³ or more, the
estimate reads its rows and takes integers below 2²³ as exact. From there to 2²⁴ every float32 value is an integer, so only a column's
minimum and maximum count as exact. Estimating from the inliers alone was rejected: it would also trust far values that have merged.

**Cost.** Each job reads all rows of such a partition until it is ingested again. Format 1 stores the same bytes for the constants 9999999
and 9999999.3, so the latter now passes as the former, as it did in 0.1.0.

**Open.** Constants and fill values above 2²⁴ stay refused. Distinct integers merge there, and nothing stored tells 20300112 from 20300113.

No fix is possible for the rounded constant either. Format 1 has the float32 rows, checksums and sketches of those, and the input's name, but
neither the source's type nor any function of its values. Stores of 9999999 and of 9999999.4 must thus get one answer: any value is wrong for one,
and a refusal is this entry's first bug. Only the source file can tell, and `ingest --replace` reads it.

**Tests.** `tests/stored_formats/test_upgraded_rows.py`: `test_repeated_append_applies_allow_precision_loss_to_upgraded_rows`,
`test_job_on_exact_fill_values_is_done`. `test_job_on_a_large_constant_has_its_source_value` and
`test_job_on_a_rounded_fill_value_has_its_source_value` are expected to fail.
