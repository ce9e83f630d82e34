# Adding a site sent the warm start back to a job from before the addition

**Found by** an independent test of the operator's tools. After three nights that excluded the new site, 2,550 of 3,000 labels changed.

**Cause.** `choose_start_job` took the last job that did not exclude the site, even if that job never had it.

**Fix.** It goes back only for a site whose rows a job of the chain had.

**Test.** `test_first_rows_of_an_added_site_keep_the_segments_of_the_last_job`.
