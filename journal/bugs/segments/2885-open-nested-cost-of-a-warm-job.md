# Open: `recluster --nested` underestimates the cost after a slow drift

**Found by** an independent test of the analytics. With values that grow by 1% a night, the estimate was 1.7% too low at ε = 0.01, and 2.9% on two groups. Nesting a cold job errs by 0.01%.

**Cause.** The estimate adds the source's cost to that of merging its centers, which holds only if each center is its rows' mean. A warm job keeps centers that are near their means, and the cross term is of first order in that distance.

**Untried fix.** Take the means from the whole calibrated coreset, merge those, and subtract their distances from the centers. That would replace `estimate_mean_lengths`, but needs a search of all coreset rows.
A sample would not do: its noise is as large as the error, and a nested source has no rows of its own to sample.

**Test.** `test_cost_holds_a_small_epsilon_after_a_slow_drift` is an expected failure.
