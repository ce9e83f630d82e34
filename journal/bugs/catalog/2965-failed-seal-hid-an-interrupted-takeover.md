# A failed seal hid an interrupted takeover

**Found by** an independent test of the fix of 2620. After an interrupted takeover under another address and one failed seal, a coordinator stood by for its own server.

**Cause.** Only the job store's promise showed that the last leader had used this server, and the failed attempt overwrote it.

**Fix.** Before it seals such a store, a recovery appends the last leader's entries to it, in that leader's epoch. To the replica this is a delayed call of that leader, so no more stores may lead than before.

**Rejected.** Accepting any promise above the last epoch: a former server can have one from a failed attempt of its own.

**Cost.** Such a recovery reads the job store's replica once more.

**Test.** `TimelineTest.ServerLeadsAfterAnInterruptedTakeoverAndAFailedSeal`.
