# `fit_transform` did not pass its reader options to `transform`

**Found by** an independent test of the clients. It failed with `skip_invalid_rows`, and with reordered `feature_columns`.

**Cause.** scikit-learn's default passes keywords only to `fit`.

**Fix.** The estimator passes them to both.

**Test.** `test_fit_transform_applies_the_reader_options`.
