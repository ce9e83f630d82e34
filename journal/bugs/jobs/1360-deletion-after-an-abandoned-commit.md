# A deleted job's result stayed after an outage of the synchronous replica

**Found by** an independent test of a request record. The replica failed while a `delete` removed the result of an earlier
deleted source job. The repeated `delete` succeeded, but that job's coreset and pins stayed.

**Cause.** After a failed write, the leader reloads its jobs once. The abandoned `COMMIT` still waited for the replica, so
it became visible only after the reload's snapshot.

**Fix.** Each write transaction holds an advisory lock on an ID of its own. If it fails as unavailable, the next write
transactions terminate the lock's holder and wait for the lock before they read. The reload is such a transaction.

**Test.** `test_deletion_completes_after_an_outage_of_the_replica`.

**Cost.** One more pipelined statement per write transaction on PostgreSQL, and no round trip. As after a takeover, a
terminated commit is visible before the replica has it; reads of job records already wait for the replica.
