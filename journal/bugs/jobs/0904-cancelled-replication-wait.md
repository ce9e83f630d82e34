# A commit whose wait for the replica was cancelled counted as durable

**Found by** an independent test of the fixes. The synchronous replica was down, and `pg_cancel_backend` ended the
commits' waits. After the replica's promotion, a done job was gone and the catalog had 300 of 330 rows.

**Cause.** PostgreSQL answers such a `COMMIT` with success and a warning, and the connection discarded all notices.

**Fix.** That warning makes the commit fail as unavailable. It is recognized by the server function that raised it, since
it has no SQLSTATE of its own, and other warnings must not stop all writes. Each write transaction sets
`client_min_messages`, so that the server's configuration cannot suppress it.

**Test.** The `pg_cancel_backend` case in `tests/interfaces/test_replicated_commits.py`.
