# A keyed submission conflicted after a retirement

**Found by** an independent test of the core. The same request with `--exclude-region` exited with 8.

**Cause.** The request's checksum covered the sites that the regions had at that time.

**Fix.** It covers the regions' names, which are expanded only for a new job.

**Test.** `test_keyed_submission_with_regions_finds_its_job_after_a_retirement`.

**Cost.** None. A job of an earlier release is still compared by its sites.
