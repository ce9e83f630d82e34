# A keyed series job with regions conflicted after the upgrade

**Found by** an independent test of the fixes to retries. The same submission exited with 8.

**Cause.** The stored checksum covers the regions' sites. The comparison of parameters then failed, since the series had given the request that job as its warm start.

**Fix.** The submission also looks for the checksum with the regions' sites.

**Test.** `test_keyed_series_submission_with_regions_finds_a_job_that_is_identified_by_their_sites`.

**Cost.** One more lookup for a new keyed job with regions.
