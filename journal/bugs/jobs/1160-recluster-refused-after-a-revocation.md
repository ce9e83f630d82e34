# `recluster` was refused after a retirement or an accepted disk loss

**Found by** an independent test of the fixes for restores. It exited with 7, although it reads only the stored coreset.

**Cause.** Each stage of a job checked its versions against the revocations, whatever the job's kind.

**Fix.** The check is removed, with the [retirement log](../catalog/1161-outdated-retirement-log.md) that needed it. A revocation still refuses
the unfinished jobs that need its rows.

**Test.** `test_done_job_is_reclustered_after_the_loss_of_a_site`.
