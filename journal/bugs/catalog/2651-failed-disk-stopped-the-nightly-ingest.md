# A failed disk under a running daemon stopped the nightly ingest

**Found by** an independent test of the fix. A node's volume was gone and its copies were replaced, but its daemon answered. Every `ingest --all-sites` exited with 3.

**Cause.** An ingest leaves its site's own node only if that is unreachable, so that it waits for unfinished input. A lost disk and unfinished input gave the same answer.

**Fix.** The daemon refuses an ingest's request if it cannot write its directory or has not opened it. The node is then unreachable for that ingest. Unfinished input still keeps the ingest at the node.

**Test.** `test_an_ingest_moves_to_another_holder_if_the_disk_fails_under_a_running_daemon`.

**Cost.** One listing of the directory per request. A disk that passes this check and then fails its writes still keeps the ingest, until its daemon is stopped.
