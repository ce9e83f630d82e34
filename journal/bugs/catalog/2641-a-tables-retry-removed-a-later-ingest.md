# A table's retry removed a later ingest

**Found by** an independent test of the fix. The table had no rows of one site. That site confirmed an ordinary ingest, and the retry of `ingest_table(replace=True)` removed its 40 rows.

**Cause.** At a site that the first attempt did not reach, the call's key is new, and the catalog ordered the call only against other table calls.

**Fix.** A call is refused if it removes other rows that were committed after its first commit, or changes a name that a later command has named, as a drop does. `if_version` takes precedence. `replace` is now part of the call's digest, so that adding it makes a new call.

**Test.** `tests/object_stores/test_table_history.py`: the tests of a site without a command.

**Cost.** None measured.
