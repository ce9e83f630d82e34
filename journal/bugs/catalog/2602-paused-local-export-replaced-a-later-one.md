# A paused local export replaced a later one

**Found by** an independent test of the fix. Two runs of `export-labels --site` wrote to one path, and the first was paused. Its labels replaced the second's.

**Cause.** Without a log entry between their starts, both had the same rank.

**Fix.** A local export also stores its start time, which orders equal ranks. The output that exists at the start always counts as earlier, so a clock that was set back cannot keep old labels.
An entry for each local export would need no clock, but would make the export depend on a commit.

**Limit.** Two local exports that overlap, with no entry between their starts, are ordered by their hosts' clocks.

**Test.** `test_paused_local_export_does_not_replace_a_later_one`.
