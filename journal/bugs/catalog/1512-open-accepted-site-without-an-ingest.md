# Open: jobs do not wait for an accepted site that never had an ingest

**Found by** an independent test of recent fixes. After `site-accept` at a site without rows, a job ran without that site and without `--allow-empty-sites`.
The bug is older than the [wait for acceptances](1500-ingests-wait-for-acceptances.md), which now asks for that command before such a site's first ingest.

**Cause.** The acceptance creates the site's catalog entry, and `describe_lateness` waits only for a site without one.

**Untried.** Waiting for an entry with version 0 too. After a restore from before a site's first ingest, that would also block jobs once the loss of its disk was accepted.

**Test.** One case of `test_job_waits_for_a_site_without_an_ingest` is expected to fail; the other is its control.
