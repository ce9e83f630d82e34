# A previewed DuckDB relation lost its first rows

**Found by.** an independent test of the clients

**Symptom.** After `fetchone()`, 3,952 of 6,000 rows were committed. A partly read IPC reader was also taken as whole.

**Cause.** A relation's Arrow stream continues its open result.

**Fix.** The stream is taken from a derived relation, which runs the query again. `project("*")` would rename repeated columns, and `execute()` would move the caller's cursor. An IPC reader that has counted a batch is refused.
No other reader can be recognized: one that has yielded batch 1 of [1, 2] offers the same schema and batches as a new reader of [2].

**Test.** `test_omitted_rows.py`.

**Cost.** A previewed query runs once more.
