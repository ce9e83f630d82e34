# `predict` ignored the model's feature names

**Found by.** an independent test of the clients

**Symptom.** With `--feature-columns '*'`, with the model's names in another order, or on CSV without a header, columns were taken
in the file's order. A model without names took files of different column orders.

**Cause.** The model's names applied only if no option selected features, and nothing compared them with the selection.

**Fix.** The wildcard stands for the model's features. A selection of the model's names is put in its order, and one that has only
some of them, at other positions, is refused. Files must agree with each other if the model has no names. A file without a header
is still taken by position ([0771](../input/0771-column-order-without-a-header.md)).

**Test.** `tests/interfaces/test_column_order.py`.

**Cost.** None.
