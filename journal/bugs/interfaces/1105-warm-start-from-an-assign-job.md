# A warm start from an assign job moved centers on the same rows

**Found by** an independent test of the core. On two of eight seeds, 9% and 20% of the labels changed.

**Cause.** Centers are final if their job solved the same problem and refined them. An assign job only copies its source's centers, so it
never qualified.

**Fix.** The comparison uses the job that computed the centers.

**Test.** `test_warm_start_from_an_assign_job_on_the_same_rows_changes_no_center`.
