# `fetch` left another job's arrays beside its report

**Found by.** a review of the code

**Symptom.** If an output directory had `.npy` results but no `report.json`, as after an interrupted `fetch`, `fetch --format
parquet` of another job left them beside its own report.

**Cause.** Only the earlier report identifies the job of an array.

**Fix.** Such a directory is refused before anything changes. Removing the arrays could delete a user's own `centers.npy`.

**Test.** `tests/interfaces/test_output_directory.py`: `test_arrays_without_a_report_never_stay_beside_another_jobs_report`.

**Cost.** The user must remove the arrays in that case.
