# New segments with most rows took unchanged segments' IDs

**Found by** an independent test of the warm start's fixes. They differed in a formerly constant column, and 25 to 32% of the other labels changed.
The rule for late rows caused this, and stays, since 75 to 100% changed in the cases that it fixed.

**Cause.** The unchanged segments count as late rows.

**Fix.** The majority must also hold if each center counts with at most its ID's predicted size: the earlier size times the median growth of all IDs.
Otherwise only a candidate that lies on the earlier center in the other columns can take the ID.

**Cost.** A segment with most rows that alone advances, moves and leaves late rows looks like a new one. That lost its ID in 1 of 100 fits ([1560](1560-comparison-of-id-matchings.md)).

**Test.** `test_new_segment_with_most_rows_takes_no_id` and `test_standardized_new_segment_with_most_rows_takes_no_id`.
