# The leader reported commits that the synchronous replica lacked

**Found by** an independent test of the clients' histories. The replica was down, and a repeated submission returned a
job that did not exist after the replica's promotion. A job could also be shown as done, and then run again.

**Cause.** PostgreSQL makes a commit visible when its wait for the replica is interrupted, as by a restart or by a
standby's attempt to take over. The write reported a failure, but the leader took later reads of it as durable.

**Fix.** A query that returns job records also locks the lease's row and commits. That commit waits for the replica, and
follows in the log whatever the query saw. One transaction does both, so a failover cannot separate them. The catalog
needs no change: its copy in memory follows only successful commits.

**Test.** `tests/interfaces/test_replicated_commits.py`.

**Cost.** On PostgreSQL, one commit per read of job records. An unfinished job's state still comes from memory.
