# A warm start gave most IDs by index if a wide column became 0

**Found by** an independent test of the clients. Both jobs found the same 200 segments, but only 34 to 38 kept their IDs.

**Cause.** Every new center had the same nearest earlier one, so a round of the matching paired only one. After 32 rounds, the rest were paired in index order.

**Fix.** `pair_closest_rows` completes the same greedy matching with a nearest-neighbor chain. More rounds would take cubic time.

**Test.** `test_many_segments_keep_their_ids_if_a_wide_column_becomes_zero`.

**Cost.** At most three float64 distances for each pair of the remaining centers. Algorithm version 12.
