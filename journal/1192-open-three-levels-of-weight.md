# Open: three levels of weight in one cell are refused at some seeds

**Found by.** an independent test of recent fixes

**Symptom.** With weights of 6·10⁸, 10⁵ and 1 near one point, 2 of 16 seeds are refused with "cannot hold epsilon".

**Cause.** Inferred from the attempt below: a cell's rates are [redistributed](1120-saturated-rows-took-their-cells-rate.md) once, and
the rows of medium weight take the added rate. A light row near the seed is then rarely sampled, with a high variance.

**Attempt.** Redistributing again, without the rows that the added rate saturates, passed the test's seed. Another seed of similar data
was still refused, with an estimate of 1.36 ε, and the step takes two more round trips. It was undone.

**Test.** `tests/interfaces/test_weighted_duplicates.py`: `test_three_levels_of_weight_in_one_cell_hold_epsilon[5]`, expected to fail.
