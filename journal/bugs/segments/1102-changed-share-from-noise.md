# `changed_row_share` measured quantization noise

**Found by** an independent test of the core. With `--standardize`, one new fill value gave a share of 0.14 although no label changed.

**Cause.** The estimate labels coreset rows with the earlier centers. Their noise is sized for the new job's units and cost, and can be far
larger than the earlier clusters.

**Fix.** The share is `null` if the noise of a column, in the earlier units, exceeds the earlier cost per column. The coreset does not hold the
answer then, and `assign --compare-with` gives it exactly.

**Test.** `test_changed_row_share_is_null_if_quantization_noise_decides_the_earlier_labels`.

**Second fix.** Centers from a file have no cost to compare with, and an assign job's is that of other rows. An independent test of the first
fix got 0.43 to 0.63 for a true 0.10. The coordinator now also adds noise of each sampled row's size to that row's earlier center. The share
is `null` if this changes the label of over 1% of the weight.
`test_changed_row_share_from_initial_centers_ignores_the_noise_of_new_outliers` covers both sources.

**Cost.** Two more searches on about 30,000 rows. Of 24 warm starts without new outliers, at ε from 0.05 to 0.5, one lost a correct share:
256 Gaussian columns at ε = 0.5.
