# `changed_row_share` ignored new means and scales

**Found by.** an independent test of the clients, and a review of the documented limits

**Symptom.** With `--standardize`, the report gave 0.573 where `assign --compare-with` counted 0.715, and 0 where it counted
0.058.

**Cause.** A row's earlier label was found in the new units, although the earlier job measures distances in its own scales.

**Fix.** The earlier labels use the earlier scales. With cosine too, they depend on the rows' lengths, which the coreset lacks, so
the share is `null` if the units have changed.

**Test.** `tests/interfaces/test_later_rows.py`: `test_changed_row_share_follows_new_scales_or_is_null`.

**Cost.** The member can be `null`.
