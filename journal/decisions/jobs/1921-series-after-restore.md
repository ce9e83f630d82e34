# The catalog notes each result of a series

**Problem.** A restored job store can return a done job as unfinished. If it was then refused, as after a purge, the series skipped it like any refused job, and the next one
started from older centers with other segment IDs.

**Options.** A leader cannot tell a restore from a takeover, and done and refused jobs both end with a released pin. A note after the job is done costs no time, but a restore can precede it.

**Decision.** A job of a series commits `has_result` to the catalog before it becomes done, which takes one round. If such a job is not done later, `submit` refuses and names the remedy.
A job that is cancelled between the two commits is refused in the same way. Earlier releases ignore the field.

**Test.** `test_done_job_that_a_restore_returns_as_unfinished_is_not_skipped`.
