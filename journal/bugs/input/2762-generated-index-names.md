# Row numbers under a generated name were a feature

**Found by.** an independent test of the clients

**Symptom.** DuckDB's `column0` and Dask's `__null_dask_index__` were clustered without a message.

**Cause.** Only the names of pandas, Spark and readr were known.

**Fix.** The names of DuckDB, Dask, Polars, BigQuery and SQL's window functions are refused anywhere. Names that users also choose, such as `V1`, `X` and `Column1`, are refused only in the first column and outside a series such as `V1,V2` or `X,Y`.
They are refused and not omitted, so registered files keep their features.

**Test.** `test_feature_selection.py`.

**Cost.** A real first feature of such a name needs `--feature-columns '*'`.
