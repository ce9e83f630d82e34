# `recluster --nested` underestimated the cost after a slow drift

**Found by** an independent test of the analytics. With values that grow by 1% a night, the estimate was 1.7% too low at ε = 0.01, and 2.9% on two groups. Nesting a cold job errs by 0.01%.

**Cause.** The estimate adds the source's cost to that of merging its centers, which holds only if each center is its rows' mean. A warm job keeps centers that are near their means, and the cross term is of first order in that distance.

**Fix.** For a job that kept its warm start, `compute_segment_means` takes the means from the whole calibrated coreset. Those are merged, and their distances from the centers are subtracted from the cost.
The nested centers are then their rows' means, so nesting them again needs no rows. A center stays if float32 rounding of the rows could explain its offset.

**Rejected.** A sample: its noise is as large as the error. Adding only the cross term: the next level would be wrong again.

**Cost.** Nesting a warm job searches all coreset rows once. Other jobs' results are unchanged.

**Test.** `test_cost_holds_a_small_epsilon_after_a_slow_drift`.
