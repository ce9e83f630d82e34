# A pandas index or a joined key became a feature

**Found by** an independent test of the clients. The index decided the segments once Polars or Arrow had read the CSV file.
So did `__index_level_0__` in CSV, and integer columns such as `InvoiceNo` and `customer_id_x`.

**Cause.** Only the CSV reader checked for an empty name, and the patterns of key names lacked these forms.

**Fix.** All table readers share that check, and the patterns have the forms. Registered files are not inspected again.

**Test.** `tests/interfaces/test_key_columns.py`.

**Cost.** A real feature with such a name needs `--feature-columns '*'`.
