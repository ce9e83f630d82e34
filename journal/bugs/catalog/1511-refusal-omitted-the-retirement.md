# A refusal during a restore omitted the site's retirement

**Found by** an independent test of recent fixes. An ingest at a retired site with replicas asked for `site-accept`, without saying that this returns the retired rows.

**Cause.** The [wait for acceptances](1500-ingests-wait-for-acceptances.md) precedes the catalog's check of the retirement.

**Fix.** That refusal reports the retirement. The same ingests are refused, so there is no cost.

**Test.** `test_ingest_at_a_retired_site_reports_the_retirement`.
