# `changed_row_share` skipped heavy rows

**Found by** an independent test of the core: 0.17 for a true 0.49.

**Cause.** A large sample of the coreset was thinned by a stride, whatever its rows' weights. One row can stand for most of the data.

**Fix.** The stride is gone. `recluster` uses the same sample to judge its warm start.

**Test.** `test_changed_row_share_counts_a_heavy_row_of_a_large_coreset`.

**Cost.** The estimate labels all of the coreset's priority rows.
