# A purge did not list a job whose version number was reused

**Found by** an independent test of the operator's tools.

**Symptom.** Under release 0.1.0, a job read version 5. The disk was replaced and accepted, and the same files became version 1.
After the upgrade, `site-retire --purge` listed no job, and the job's coreset still had the rows.

**Cause.** A revocation is a range of version numbers, and that release lowered the number at an acceptance.

**Fix.** A version without a partition count is from that release, and counts as at most the last one that it recorded. That may
be 0, so revocations of all versions start there.

**Tests.** `test_purge_lists_a_job_whose_version_number_was_reused`, both cases.

**Cost.** None.
