# A job was done without a period at the end of a year

**Found by** an independent test of the wait for skipped days. A job was done without `2029-12` between `2029-11` and `2030-01`, and without a day after twelve monthly partitions.

**Cause.** Each year's counters were a sequence of their own, and a sequence had one step for its whole history.

**Fix.** `name_gaps.cc` also numbers quarters, months and weeks across years. If a whole sequence is irregular, the seven periods on each side of a gap give its step.

**What the input cannot decide.** Whether a year has a week 53 or a week 0 depends on the convention, so neither is awaited.

**Cost.** A range across the closed months of seasonal data needs empty partitions or `--allow-empty-sites`.

**Tests.** `GapTest`.
