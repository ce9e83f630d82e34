# The rounding check skipped upgraded rows

**Found by** an independent test of the upgrade.

**Symptom.** Release 0.1.0 ingested float64 Unix times in 200 bursts of 20 s. After the upgrade, a job with k = 200 was done, and
its coreset had 0.034 of the data's cost. The same file is refused after a new ingest.

**Cause.** Format 1 has no rounding errors, and a layout without them counted as exact.

**Fix.** The source's type is lost, so a site estimates the errors of rows that format 1 copied from the moments in their index:
2⁻⁵⁰ of each column's sum of squares. That includes [constant columns](0946-upgraded-constant-column.md). From a spacing above 1, values count as merged, which matters to a job of cost 0. Below
it, such a job is trusted.

**Tests.** `test_job_is_refused_if_the_unrecorded_rounding_may_exceed_its_clusters`.

**Cost.** A job on upgraded float32 rows is refused too if its clusters are a few dozen float32 values wide, or if far outliers
dominate a column's sum of squares. The message names the remedy: an ingest with `--replace` measures the errors.
See [0882](0882-fill-values-in-upgraded-rows.md) for fill values.
