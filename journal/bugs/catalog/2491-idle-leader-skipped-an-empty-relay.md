# An idle leader did not refill an empty relay

**Found by** an independent test of the core. The job store was lost 45 s after the only relay had been replaced, and the next leader created an empty catalog.

**Cause.** The leader called its members only for a commit or a status request.

**Fix.** A heartbeat every 20 s (decision 2503).

**Cost.** 199 bytes per call on the link emulator, so 0.86 MB per member relay and idle day.

**Tests.** `IdleLeaderTest.RefillsEachMemberThatIsEmptyOrOld` and `test_idle_leader_refills_an_empty_relay`.
