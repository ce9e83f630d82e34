# A purge never reached a replica after its site had moved

**Found by** an independent test of the operator's tools. The rows stayed, and `site-collect` failed at that node.

**Cause.** The routes refused a holder in another region than its site.

**Fix.** A recorded holder may use them. Jobs still read only holders in the site's region.

**Test.** `test_purge_reaches_a_replica_after_its_site_has_moved_to_another_region`.
