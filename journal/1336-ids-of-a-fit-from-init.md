# A fit in memory from `init` gave unchanged segments' IDs to new ones

**Found by** an independent test of the warm start's fixes. On plain data with four new segments, 25 to 43% of the unchanged rows' labels changed.

**Cause.** The fit assumed that a warm search keeps its centers in order, but it can move one to a new segment and replace it with another.

**Fix.** The fit always matches its centers to the initial ones, as a job does.

**Test.** `test_new_segments_take_no_id_of_the_initial_centers`.
