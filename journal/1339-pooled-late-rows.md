# Open: a center that pools many segments' late rows takes one segment's ID

**Found by** an independent test of the warm start's fixes. 8 to 17% of the labels changed. Like [1338](1338-new-segments-with-most-rows.md), it is a regression.

**Cause.** That center is large enough to be a successor, and its unchanged time outweighs its distance in the other columns.

**Untried.** Requiring a successor to be near in the other columns.

**Test.** `test_pooled_late_rows_take_no_id` is expected to fail.
