# A cancelled operation still committed

**Found by** an independent test of a week of nights. `ingest --all-sites --replace` was cancelled while a site was paused. The site later deleted its confirmed days, and the operation said "cancelled, removed 0 rows".

**Cause.** The leader sent the cancellation to the site once, and the catalog did not know of it.

**Fix.** The cancellation is an entry, and the planner refuses every later command of the operation. So it does after a site's timeout. Journal 2440 has the design and its costs.

**Tests.** `test_site_cannot_commit_after_the_cancellation`, `CatalogModelTest`, and the rule `cancellation_final` of the `fleet` history.
