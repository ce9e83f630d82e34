# A warm start from an assign job lost the segments of a returning site

**Found by** an independent test of the fixes to warm starts. It kept 4 of 9 centers.

**Cause.** The search for the last job that included the site ended at an assign job.

**Fix.** It continues at that job's source. The history checker's reference cluster used an assign job to cut a chain, and now deletes one.

**Test.** `test_site_that_returns_after_an_exclusion_keeps_its_segments`.
