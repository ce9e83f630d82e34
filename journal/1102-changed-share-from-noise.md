# `changed_row_share` measured quantization noise

**Found by** an independent test of the core. With `--standardize`, one new fill value gave a share of 0.14 although no label changed.

**Cause.** The estimate labels coreset rows with the earlier centers. Their noise is sized for the new job's units and cost, and can be far
larger than the earlier clusters.

**Fix.** The share is `null` if the noise of a column, in the earlier units, exceeds the earlier cost per column. The coreset does not hold the
answer then, and `assign --compare-with` gives it exactly. Centers from a file have no cost to compare with.

**Test.** `test_changed_row_share_is_null_if_quantization_noise_decides_the_earlier_labels`.
