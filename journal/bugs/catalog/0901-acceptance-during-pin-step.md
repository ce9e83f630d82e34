# A job omitted rows that were accepted during its pin step

**Found by** reading the pin step. After a restore, a job waited for a stopped site, where the operator ran
`site-accept` before starting it. The job was done without the accepted rows, which were acknowledged before its submission.

**Cause.** The replies were compared with the current catalog, but the versions came from the earlier one.

**Fix.** A job selects its versions again if an unverified holder has a version that the catalog lacked at the selection,
or if a restore was confirmed during the pin step.

**Test.** `test_job_includes_rows_that_are_accepted_during_its_pin_step`.

**Cost.** A repeated pin step in those cases.
