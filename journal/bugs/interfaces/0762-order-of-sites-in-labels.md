# `run` and `predict` ordered the sites differently

**Found by.** an independent test of the clients

**Symptom.** For the sites `store-1` to `store-12`, `fit_predict` and `predict` of one directory differed in 1,776 of 2,400
labels.

**Cause.** `run` exported the sites in the order of the report, by bytes, and `predict` in that of the input, by number.

**Fix.** Both use the order of the input.

**Test.** `tests/interfaces/test_column_order.py`: `test_fit_and_predict_order_the_sites_of_a_directory_alike`.

**Cost.** The rows of `labels.parquet` from `run` change their order for such names.
