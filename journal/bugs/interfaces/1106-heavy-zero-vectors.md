# Heavy zero vectors changed the weight of the other rows

**Found by** an independent test of the core. With `--skip-zero-vectors` and zero vectors of 10¹² times the weight, the coreset's weights
erred by 5·10⁻⁴.

**Cause.** The job subtracted the zero vectors' weight from the total, which cancels.

**Fix.** The sample index sums the weight of the other rows.

**Test.** `test_heavy_zero_vectors_do_not_change_the_weight_of_the_other_rows`, at weights of 10¹² and 10¹⁵.

**Cost.** The sample index has version 2, so a site reads each older partition once to rebuild its index.
