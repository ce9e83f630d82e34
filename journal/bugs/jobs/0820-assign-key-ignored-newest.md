# `assign --newest` with a used key returned the earlier job

**Found.** Independent tests of the core and of the clients. After `assign JOB --idempotency-key K` and an ingest, the
same command with `--newest` exited with 0 and the first job, which had labeled 4,000 of 6,000 rows.

**Cause.** Requests were compared by their parameters. Whether an assign job takes its source's versions or the
catalog's newest is stored beside them, as `has_fixed_versions`.

**Fix.** That field is compared too. A rerun is exempt: its versions are always fixed, and a record of 0.1.0 lacks the
field.

**Test.** `JobSubmissionTest.KeyOfAnAssignJobConflictsWithAnotherChoiceOfVersions`.

**Cost.** None.
