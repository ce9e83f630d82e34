# Open: segments swap IDs if they move to other segments' earlier values

**Found by** an independent test of the warm start's fixes. Two price tiers rose from 500 and 1,000 to 1,000 and 1,500, and half of the labels changed.

**Cause.** IDs follow the nearest earlier center, which is then the other tier's.

**Why it is open.** The centers alone look the same if the lower tier has vanished and a new one has appeared. No fix was tried.

**Test.** One case of `test_warm_start_keeps_its_ids_if_both_price_tiers_rise` is expected to fail.
