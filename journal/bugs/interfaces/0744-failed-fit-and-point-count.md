# A failed fit kept its model, and its report counted zero vectors

**Found by.** a review of the code

**Symptom.** A fit that was interrupted while it labeled the rows left a fitted estimator without `labels_`. With
`skip_zero_vectors`, the `point_count` of a fit in the process included the skipped rows, unlike a job's.

**Cause.** The model was stored before the last step, and the count was that of the input.

**Fix.** Any exception clears the fitted attributes. The count is that of the clustered rows.

**Test.** `tests/interfaces/test_estimator_input.py`: `test_failed_fit_leaves_no_model` and
`test_point_count_omits_skipped_zero_vectors`.

**Cost.** None.
