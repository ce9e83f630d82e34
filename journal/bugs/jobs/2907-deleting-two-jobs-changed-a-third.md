# Deleting two jobs changed a third job's result

**Found by** an independent test of the core. The rerun of a warm start from an assign job differed once that job and its source were deleted.

**Cause.** The warm start reads the source's result, but counted only as its indirect dependent.

**Fix.** It is a direct dependent of each job that it reads.

**Test.** `test_warm_start_from_an_assign_job_reruns_after_both_sources_are_deleted`.

**Cost.** The source's result stays stored until the warm job is deleted. One that is already erased does not return.
