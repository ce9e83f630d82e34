# A closed store's empty query result was refused

**Found by** an independent test of the clients. The site then lacked that day.

**Cause.** `pandas.read_sql` gives the columns of no rows the null type, and types were checked before the row count was known.

**Fix.** The columns of a table without rows are not checked if one of them has no type.

**Test.** `tests/interfaces/test_untyped_tables.py`.
