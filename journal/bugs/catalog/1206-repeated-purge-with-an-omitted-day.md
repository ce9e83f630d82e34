# A keyed purge that had omitted a dropped day could not be repeated

**Found by** an independent test of recent fixes. The identical retry of a copy with `--purge` failed with `conflict`.

**Cause.** Since [1146](1146-keyed-copy-with-an-expired-day.md), `find_keyed_partitions` required the omitted partition, because the repeated purge
would have covered its name.

**Fix.** A repetition omits the same names as its version, also from the purge.

**Test.** `test_keyed_purge_that_omitted_a_dropped_day_can_be_repeated`.
