# A repeated ingest waited behind a stalled process

**Found by** an independent test of the fix. A site's process stalled while it held the writer lock, and the ingest was repeated before the first had timed out. The second never ended.

**Cause.** A process that survived its SIGTERM was killed only when the next attempt started.

**Fix.** It is killed whenever the daemon waits for another attempt.

**Open.** A stalled local command that holds the lock still blocks operations (journal 2452).

**Test.** `test_ingest_that_waits_for_a_stalled_process_continues_after_its_timeout`.
