# A former primary in the host list kept the leader unready

**Found by** an independent test of the fix. In the scenario of 2621, the leader was not ready 25 s after a recovery.

**Cause.** Each new connection draws a host. One that reached the former primary failed its transaction, which closed all idle connections, so they drew again.

**Fix.** Such a transaction has no effect, and is repeated on a new connection, 16 times at most.

**Cost.** If only a former primary is reachable, each transaction opens 16 connections before it fails.

**Tests.** `test_promoted_replica_replaces_a_paused_primary_for_good` runs the repetition, but also passes without it, since its client retries.
