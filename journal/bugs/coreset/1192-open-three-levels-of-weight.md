# Three levels of weight in one cell were refused at some seeds

**Found by.** an independent test of recent fixes

**Symptom.** With weights of 6·10⁸, 10⁵ and 1 near one point, 2 of 16 seeds were refused with "cannot hold epsilon".

**Cause.** Inferred from the two steps of the fix. A cell's [redistributed](1120-saturated-rows-took-their-cells-rate.md) rate follows weight,
so a light row near the seed is rarely sampled, with a high variance. A cell of little cost also has too few samples for its rows of medium
weight, while a sixth of the reservoir stays unused.

**Fix.** If the sample fills over half of the reservoir, so that no rate is doubled, all unused size is given out: an eighth equally to all
rows, and the rest to the cells with saturated rows. Of 96 jobs on three such datasets, 6 were refused, 4 with the equal part alone, and now
none. Most coresets of two of the sets shrink from over 30,000 rows to about 20,000. An earlier attempt, a second redistribution, still left
refusals and took two more round trips.

**Cost.** Such jobs have a fuller reservoir, and their results change, within algorithm version 11 and protocol 7.

**Test.** `tests/interfaces/test_weighted_duplicates.py`: `test_three_levels_of_weight_in_one_cell_hold_epsilon`.
