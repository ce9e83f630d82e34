# Rows of dominant weight left their cell undersampled

**Found by.** an independent test of the core

**Symptom.** With weights of about 1/|x|², 9 of 12 seeds were refused with "cannot hold epsilon".

**Cause.** A cell's samples are divided by weight. Rows with a rate above 1 took 99.8% of one cell's, so a few rows of medium weight
decided the cell's factor. The [doubling](0930-underfilled-reservoir.md) did not apply, since the other cells filled half of the reservoir.

**Fix.** If weighted rows leave an eighth of the reservoir unused, the sites count each cell again without its saturated rows, and the
other rows get those rows' rate. All 12 seeds are done. Of 40 jobs on sparse rows beside heavy ones, 12 were refused, and the cost of the
others' centers erred by up to 0.59 ε. Now none is refused, and the largest error is 0.1 ε.

**Test.** `tests/interfaces/test_weighted_duplicates.py`: `test_rows_that_share_a_cell_with_dominant_weights_hold_epsilon`.

**Cost.** Such jobs take up to two more round trips, and their results change. `SamplingRates` changed within protocol 6.
