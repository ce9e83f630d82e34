# The keyed retry of a killed append was refused as a late retry

**Found by** an independent test of a request record. An append with `--key` was killed between its manifest and its record, and another holder appended
other rows. The retry was refused at both holders as "replaced or dropped", and the site had 1,030 of 1,230 rows.

**Cause.** Both appends took the same name. The catalog listed the interrupted one as superseded, like rows that a command had removed.

**Fix.** That entry of `superseded` keeps its order and has `is_unacknowledged`, which a later removal of its name clears. The key counts as new while
the catalog has those rows only in such entries. The next retry finds the append by its key in the catalog. That no longer depends on the
version's `is_interrupted`, which only a later manifest stores.

**Cost.** Each removal scans `superseded`. The retry still needs a new key if the name was dropped or replaced since, if the site has or had equal
rows from another ingest, or if an earlier build recorded the collision.

**Tests.** `test_interrupted_appends.py`.
