# PostgreSQL roles, publications, encodings and dumps

**Roles.** With `ALTER ROLE svc SET role app`, a takeover did not abort a paused leader's transaction, and submissions timed out.
The query compared `usename`, the login user, with `current_user`. Comparing with `session_user` is not enough, since `app` may
not signal a process of `svc`. Resetting the role for the whole statement would change `current_schema()` under the default
search path, which is part of the lock's key. The statement therefore resets the role only around each `pg_terminate_backend`.

**Publications.** A published table without a replica identity rejects updates, and every migration updates `schema_version`. A
primary key would need a new store version, and would come too late for the earlier migrations. Recreating the table would lose
its grants. A migration now sets `REPLICA IDENTITY FULL` first.

**Retryable errors.** All of SQLSTATE class 55 counted as an outage, because the timeline query failed with 55000 during recovery.
That code also reports a missing replica identity. The query now returns 0 during recovery, and only 55006 and 55P03 are retried.

**Encodings.** Sending UTF-8 bytes without conversion would let a LATIN1 database hold any name, but would misread the accented
names that it already has. Refusing such a database would stop stores that work. An unrepresentable name is an invalid argument.

**Dumps.** `pg_dump` lists tables, then locks them, and fails if one was dropped in between.

| Option | Why not |
|---|---|
| `TRUNCATE` | It ignores snapshots, so the dump would succeed with a done job that has no result |
| Delete the rows and keep the table | Tables, and the locks of each dump, would grow without bound |
| Wait for every older snapshot | Any long transaction in the database would delay erasure |
| Reuse emptied tables | It closes the race, but needs a table index in each job and a new store version |

The dropping transaction now ends by looking for a session named `pg_dump`, and rolls back if there is one. Dumps already delayed
drops, so callers retry. A dump that connects and takes its snapshot between that check and the commit can still fail.
