# A job failed on a missing file although a late replica had its rows

**Found by** an independent check of recorded histories.

**Cause.** A relay learned of late holders only after it had reported a site as blocked. Missing rows end the request instead.

**Fix.** After that error, the coordinator repeats the request once with the region's late holders, if it has any.

**Test.** `test_job_continues_at_it_if_the_first_holder_lacks_a_file`.
