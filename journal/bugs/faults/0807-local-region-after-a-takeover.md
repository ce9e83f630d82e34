# Bytes between regions were under-reported after a takeover

**Found by** an independent test of the core. A standby in another region resumed a job. A proxy metered 3,390,520 bytes between
regions, and the report gave 230,141 as an upper bound. The budget guarded the wrong link too.

**Cause.** The job's record stored which region was local when it was submitted, and the new leader used that.

**Fix.** A leader takes the local region from its own configuration. Bytes of the previous leader keep their class.

**Test.** `test_job_that_a_standby_resumes_counts_bytes_from_the_standbys_region`.
