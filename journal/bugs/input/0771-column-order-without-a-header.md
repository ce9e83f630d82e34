# One file's column order was applied to every CSV file without a header

**Found by.** an independent test of the client fixes

**Symptom.** One such file was ingested with `--feature-columns f1,f0`. `predict` then swapped the columns of the others, and
1,571 of 2,000 labels were wrong. A file with a header was refused beside it.

**Cause.** [0763](../interfaces/0763-predict-ignored-feature-names.md) recorded the generated names of reordered columns as the dataset's
names. They are indexes in one file.

**Fix.** That part is undone: reordering gives no names, and a model reorders only columns that a header names. It stays open
that `predict` needs `--feature-columns` again for a reordered file without a header. Files of both orders can belong to one
dataset, and nothing in them tells which is which.

**Test.** `tests/interfaces/test_column_order.py`: `test_column_order_of_one_csv_without_a_header_does_not_apply_to_others`;
`test_model_keeps_the_column_order_of_a_csv_without_a_header` is an expected failure.

**Cost.** None.
