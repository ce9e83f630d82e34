# Centers were applied to another vector column

**Found by.** an independent test of the clients

**Symptom.** `assign`, a warm start and `--initial-centers` took centers of `text_embedding` for a dataset of `image_embedding`.

**Cause.** Only the names of scalar columns were compared.

**Fix.** The names of vector columns are compared too.

**Test.** `tests/interfaces/test_later_rows.py`: `test_another_vector_column_is_refused`.

**Cost.** None.
