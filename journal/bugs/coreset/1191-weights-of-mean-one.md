# Weights of mean 1 counted as no weights

**Found by.** an independent test of recent fixes

**Symptom.** With dominant weights that sum to the row count, 4 of 6 seeds were refused with "cannot hold epsilon".

**Cause.** The coordinator [redistributed a cell's rates](1120-saturated-rows-took-their-cells-rate.md) only if the total weight
differed from the row count.

**Fix.** Sites report whether a row of their index sample has a weight other than 1.

**Test.** `tests/interfaces/test_weighted_duplicates.py`: `test_rows_that_share_a_cell_with_dominant_weights_hold_epsilon`.

**Cost.** `DepthCheck` has a new field within protocol 6.
