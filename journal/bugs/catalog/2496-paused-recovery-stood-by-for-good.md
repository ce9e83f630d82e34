# A coordinator that paused during its recovery stood by for good

**Found by** an independent test of the core. It later took the lease and kept it, so nobody led.

**Cause.** It compared the job store's promise from before the pause with a relay's reply from after it, took its peer for a copy, and never checked again.

**Fix.** Standing by lasts only while the job store gives the reply that led to it. The same rule lets a coordinator of a former primary lead once it reaches the new one.

**Cost.** None: the repeated check reads the cached state of the local replica.

**Tests.** `PausedRecoveryTest` pauses before each request and each reply of a recovery.
