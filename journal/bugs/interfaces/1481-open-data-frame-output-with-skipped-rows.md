# Open: `transform` fails with pandas output if it skips a row

**Found by** an independent test of the clients. After `set_output(transform="pandas")`, a pandas frame with an invalid row and
`skip_invalid_rows=True` gives a `ValueError` about the index's length. No result is wrong.

**Cause.** scikit-learn's wrapper gives the output the whole index of the input.

**Why it is open.** The estimator would have to build the frame itself, and scikit-learn has no public way to read an estimator's output setting. No fix was tried.

**Test.** The `pandas` case of `test_fit_transform_omits_skipped_rows` is expected to fail.
