# A closed store's empty query result was refused

**Found by** an independent test of the clients. The site then lacked that day.

**Cause.** `pandas.read_sql` gives the columns of no rows the null type, and types were checked before the row count was known.

**Fix.** The columns of a table without rows are not checked if one of them has no type. An independent test of the fix showed that a
vector column's dimension then ignored the first record batch, which that check had loaded; it counts again.

**Test.** `tests/interfaces/test_untyped_tables.py`.
