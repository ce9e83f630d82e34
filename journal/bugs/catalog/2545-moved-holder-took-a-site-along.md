# A moved holder took a site to another region

**Found by** an independent test of the operator's tools. A holder moved to another region, and the site's own node was later removed. The site's rows were copied into that region, and its jobs were refused.

**Cause.** A site without a node had the region of its first recorded holder by name. A holder in another region was never evicted.

**Fix.** The leader records a site's region before it makes any copy. That region applies while one of its nodes has any of the rows, and otherwise that of the fullest holder.
A moved holder is surplus, and is evicted once the region has its verified copies.

**Test.** `test_a_moved_holder_takes_no_site_along_and_deletes_its_copies`, `SiteLocationTest` and `CopyPlannerTest`.

**Cost.** The log has the new field `SiteChange.region`. A dataset that never had a copy count has no recorded region, so equally full replicas in two regions are still ordered by name.
