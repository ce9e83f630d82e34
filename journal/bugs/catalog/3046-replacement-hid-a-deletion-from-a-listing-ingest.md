# A replacement hid a deletion from an ingest that was listing

**Found by** an independent test of the fixes to retries. The ingest added its rows to the recreated dataset. A new ingest of a dropped day hid the drop likewise.

**Cause.** The rule inferred removals from the last command on the name.

**Fix.** The state keeps the last drop of each name, and the site's last deletion or retirement.

**Test.** `test_drop_holds_against_a_local_ingest_that_is_listing_its_inputs`.

**Cost.** 8 bytes per name in memory.
