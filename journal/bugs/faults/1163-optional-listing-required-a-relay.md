# An optional replica listing required the relay of a region without rows

**Found by** an independent test of the fixes for restores. With that relay down, jobs were refused.

**Cause.** The pin step waited for every region that it called.

**Fix.** A region with only optional queries gets one attempt per relay.

**Test.** `test_optional_listing_does_not_require_the_relay_of_a_region_without_selected_rows`.

**Cost.** A node behind such a relay counts as [down](../catalog/0907-open-replicas-at-excluded-nodes.md) for that job.
