# Server connections accumulated while the synchronous replica was down

**Found by** an independent test of a request record. A coordinator without a standby left one more backend every 5 s.

**Cause.** Each failure of the lease closed the connection of the repeated reload, but a backend that waits for a replica
does not notice that. Only a takeover terminated such backends.

**Fix.** The next write transaction terminates the backend of an
[abandoned one](1360-deletion-after-an-abandoned-commit.md).

**Test.** `test_connections_do_not_accumulate_while_the_replica_is_down`.
