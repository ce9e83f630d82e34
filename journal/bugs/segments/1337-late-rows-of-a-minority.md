# Late rows took an ID if the time advanced for under half of the rows

**Found by** an independent test of the warm start's fixes. With 4 of 12 segments advanced, 33% of the labels changed.

**Cause.** The rule for late rows needs a shift of most of all rows.

**Fix.** Without that majority, a successor needs half the size of a candidate that lies on the earlier center in the other columns, to within half of the
clusters' spread. Half of the earlier size, scaled down if most segments have shrunk, is always enough.

**Limit.** Initial centers have no sizes. Assuming equal ones gave small unchanged segments' IDs to new segments in 2 of 10 fits, so they still need the majority. See [1560](1560-comparison-of-id-matchings.md).

**Test.** `test_late_rows_take_no_id_if_only_their_segment_has_a_new_constant`.
