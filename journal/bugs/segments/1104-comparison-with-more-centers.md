# `assign --compare-with` was refused if the earlier job had more centers

**Found by** an independent test of the core, with k = 20 and 16 distinct rows on one night, 15 on the next.

**Cause.** The submission compared the earlier center count with `k`, but the sites counted moves only for the new job's IDs.

**Fix.** Moves are counted for the IDs of either job.

**Test.** `test_moves_are_counted_from_a_segment_whose_id_was_dropped`.
