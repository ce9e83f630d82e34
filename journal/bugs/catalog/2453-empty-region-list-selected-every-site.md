# An empty list of regions selected every site

**Found by** a review of the routes. `"regions": []`, as from a filter without a match, made a drop run at all sites.

**Cause.** An empty list and an absent one were read alike.

**Fix.** An operation refuses the empty list, as it does for `sites`. The command line of the previous release always sent one, so it must be upgraded with the coordinators.

**Test.** `test_drop_without_regions_is_refused`.
