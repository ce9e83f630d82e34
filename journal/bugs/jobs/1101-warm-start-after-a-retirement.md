# A retirement sent the warm start back to the night before the outage

**Found by** an independent test of the core. After four nights with `--exclude-site` and then `site-retire`, a warm start on identical rows
changed 60% of the labels.

**Cause.** `choose_start_job` took every site that the new job does not exclude for one that it includes.

**Fix.** It compares the earlier jobs' excluded sites with the new job's sites.

**Test.** `test_retirement_of_an_excluded_site_keeps_the_segments_of_the_last_job`.
