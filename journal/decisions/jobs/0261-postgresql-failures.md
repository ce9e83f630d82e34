# Failures of PostgreSQL

**A paused primary** was never noticed, because its kernel acknowledges packets and keepalives. libpqxx has no client-side
timeout, so the store now polls libpq's socket itself, and fails when no byte has moved: after 5 s for the lease, which also
aborts the other connections. A resumed former primary still accepts writes and is first in the URL, so every transaction
checks that the timeline has not fallen.

**The idle timeout** of 3 s kept a paused leader from holding locks, but the server also counts a result in transit as idle.
No one value suits both. A new leader now terminates its predecessor's transactions, which an advisory lock marks. Only lease
transactions keep 3 s, and reads open no transaction.

**Session settings** vanished behind PgBouncer. They are now part of each transaction, at no round trip.

**Asynchronous replicas** lose done jobs at a failover.

| Option | Outcome |
|---|---|
| Wait for each replica's flush position | Needs `pg_monitor`. A replica that a partition has disconnected is no longer listed, which is exactly when it is promoted |
| Refuse a URL with several hosts and no synchronous replica | Also refuses the survivor after a failover |
| Detect the loss afterwards | Restores nothing |
| **Do not lead while the server has replicas and none is synchronous** | Needs no privilege, and fails on the first day instead of at the failover. Replicas that are never promoted need an option |
