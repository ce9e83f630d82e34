# Segment IDs referred to an old night when the excluded sites changed

**Found by** an independent test of the limits. With another site excluded each night, all 27 nights started from the first. IDs named other segments than on the night before, and were not in `relocated_ids`.

**Cause.** A warm job went back to the last job of its chain that had included all of its sites, and matched its IDs to that job.

**Fix.** A warm job starts from the job that it names, and so a series from its last done job. The search is deleted.
At the relays, each job of a named series now replaces its predecessor's slices, whichever sites they exclude. Before, they kept those of up to 32 such jobs.

| Option | Verdict |
|---|---|
| Start from an earlier job, and match the IDs to the previous one | Not built. With changing exclusions, even and odd nights form two chains whose centers and plans diverge |
| Always use the previous job | Chosen. A job on changed rows also solves from scratch, which finds a returning site's segments |

**Tests.** `test_ids_refer_to_the_previous_night_when_each_night_excludes_another_site`. `test_site_that_returns_after_an_exclusion_regains_its_segments` replaces a test that required the jump back,
and the history checker now requires the named job.

**Cost.** A segment that only an excluded site has can return under another ID, which `relocated_ids` lists. In the 27 nights, 17 inherited their plan.
