# The chains in CI could not show a stale plan

**Found by** a review of the tests. Their windows had two reservoirs' worth of rows, no group ever left one, and only the last night's coreset was checked. No test asserted that a night had inherited anything.

**Fix.** `test_chains.py` has five reservoirs per window, and asserts that its jobs sample and inherit, and that the stationary chain keeps its centers. `test_random_chains.py` checks every night's coreset on all rows.
Its seeds 2 and 5 are the two of 0 to 7 on which the former rule failed.

**Cost.** About 12 and 2 core-minutes, on a loaded host.
