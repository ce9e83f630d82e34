# PostgreSQL's idle timeout left the log unrepaired

**Found by** an independent test of operations. With `idle_session_timeout` at 2 s, `is_repaired` read false after each idle period.

**Cause.** The server closed the pooled connections. The next call to the job store's replica failed, which restarted the 10 s for which every member must be current.

**Fix.** Each new connection sets `idle_session_timeout` to 0.

**Cost.** The leader's connections, 21 at most, stay open whatever the server's setting. A pooler or firewall that closes idle connections still fails one call.

**Test.** `PostgresqlDatabaseTest.PooledConnectionHasNoIdleTimeout`. In three probes 12 s apart, `is_repaired` was always false before, and always true after.
