# Jobs on rare flags were refused with "cannot hold epsilon"

**Found by** an independent accuracy test, on weighted rows with few distinct values. The whole reservoir was the coreset.

**Cause.** The anchors cost up to 17 times as much as the cell means that they started from. A relocation removed the anchor of a heavy
row, on the estimate that the row would join a light cluster and move its mean. The row joined another heavy cluster instead. The loop then
ended, because the cost had not fallen, and kept those anchors. The error estimate grows with the anchors' cost.

**Fix.** An iteration that raises the cost is repeated without its relocations.

Of 135 jobs on 200,000 × 32 weighted flags, with k = 100 and ε = 0.02, 21 were refused before and none after. None of 473 other jobs on
weighted duplicates missed ε afterwards.

**Test.** `test_rare_flags_hold_epsilon`.

One of the four reported jobs had [another cause](0930-underfilled-reservoir.md).
