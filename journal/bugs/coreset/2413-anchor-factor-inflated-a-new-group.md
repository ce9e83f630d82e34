# An anchor's factor quadrupled a new distant group

**Found by** an independent test of the fix of [2411](2411-depleted-cell-rescaled-a-distant-group.md). A tight segment expired in one region except for a few rows, and stayed in another, so its cell was live. A distant group arrived in the first region.
The inherited coreset erred by 14% on centers that include the group, or the job's centers cost 1.13 times a cold job's. Commit `ef4b0cf` did the same.

**Cause.** The depleted anchor had one to three heavy reservoir rows, each selected with probability 1/8. If none was selected, the anchor's factor gave their weight to the group.
The estimate summed the variance of the selected rows, so it saw the misfit only in the samples that did not have the error.

**Fix.** An inherited plan must also hold ε with the expected variance, which relays already sum over all reservoir rows, selected or not.

**Test.** `test_depleted_anchors.py`. All twelve of the finder's cases pass, of which three failed. No independent test has tried this fix.

**Cost.** None in time or bytes. A few more nights may make a new plan.
