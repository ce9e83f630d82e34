# The rounding check skipped constant columns of release 0.1.0

**Found by.** a review of the fix in [0940](0940-rounded-constant-column.md)

**Symptom.** Release 0.1.0 ingested a standard normal column beside the Unix time 1800000033, which float32 rounds by 33. After the
upgrade, a job on those rows was done.

**Cause.** The [estimate](0854-rounding-of-upgraded-data.md) of that release's rounding errors treated a constant column as exact.

**Fix.** It covers every column, so the job is refused.

**Test.** `tests/stored_formats/test_upgraded_rows.py`: `test_job_is_refused_if_a_constant_column_may_have_been_rounded`.

**Cost.** A constant above 2²⁴ that float32 holds exactly is refused too, until an ingest with `--replace` measures its error.
