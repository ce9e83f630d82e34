# A center that pooled many segments' late rows took one segment's ID

**Found by** an independent test of the warm start's fixes. 8 to 17% of the labels changed. Like [1338](1338-new-segments-with-most-rows.md), it is a regression.

**Cause.** That center is large enough to be a successor, and its unchanged time outweighs its distance in the other columns.

**Fix.** A late center is no successor if an advanced one is nearer in the other columns by more than the clusters' spread. See [1560](1560-comparison-of-id-matchings.md).

**Test.** `test_pooled_late_rows_take_no_id`.
