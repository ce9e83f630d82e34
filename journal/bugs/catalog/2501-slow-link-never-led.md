# No coordinator led over a round trip of 3.5 s

**Found by** an independent test at the limits.

**Cause.** The probe had the 10 s of a vote for connecting, the handshake and the call, and then closed its connections.

**Fix.** A probe is no vote, so it may take 40 s. The seal uses its connections and keeps the 10 s. A status waits longer for members whose calls are slow.

**Cost.** With a progress timeout above 10 s, a failed recovery is reported later.

**Tests.** `ReplicatedLogTest.RecoveryOutlastsAHandshakeThatExceedsTheRoundTimeout` and `MemberStatusTest.SlowMemberOfABusyLogIsCurrent`.
