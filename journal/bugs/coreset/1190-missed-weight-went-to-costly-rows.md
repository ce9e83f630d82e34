# Weight that the sample missed went to the costly rows

**Found by.** an independent test of recent fixes

**Symptom.** Beside two zero rows of weight 10¹⁰, a done coreset and its `estimated_cost` were 1.99 times the true cost. With
weights of 6·10⁸, 10⁵ and 1 in one cell, 10 of 20 seeds erred by 1.01 to 1.40 ε.

**Cause.** Rows of dominant weight take the samples that follow weight, in the index and in their cell. The other rows are sampled by
cost, so light rows near the mean are missed. The cell factors gave the missing weight to the uncertain rows alone, up to twofold.

**Fix.** In weighted data, if certain rows have over half of a cell's weight, or of the total, all its rows get one factor. The first
case now has a ratio of 0.994, and seven seeds of the second err by at most 0.24 ε. On 57 jobs with ordinary weights, no
measured error changed by more than 0.02 ε.

**Test.** `tests/interfaces/test_weighted_duplicates.py`: `test_weight_that_the_index_sample_misses_does_not_change_the_cost` and
`test_three_levels_of_weight_in_one_cell_hold_epsilon`.

**Cost.** Results on weighted data change, so the algorithm version is 9. A heavy row's weight in the coreset includes the missed weight.
