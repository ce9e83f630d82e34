# Masked weights and centers counted

**Found by.** an independent test of the clients

**Symptom.** The values under the mask of `sample_weight` were used as weights; the same held for `init`.

**Cause.** `np.asarray` drops a mask, and only `X` was checked.

**Fix.** One check covers the rows, the weights and the initial centers.

**Test.** `tests/interfaces/test_estimator_input.py`: `test_masked_weights_and_centers_are_refused`.

**Cost.** None.
