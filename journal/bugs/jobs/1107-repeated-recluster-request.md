# A repeated `recluster` request got `conflict`

**Found by** an independent check of a recorded history, after the request's source, an assign job, was deleted.

**Cause.** A repetition was recognized by the job's parameters, which are derived differently from a deleted source.

**Fix.** `recluster` stores a checksum of its request, as the other kinds of job do.

**Test.** `test_repeated_recluster_request_finds_its_job_after_its_source_assign_job_was_deleted`.
