# A pending deletion took the rows of an accepted job

**Found by** an independent test of the core. The deletion failed without a quorum, an `assign` was accepted, and the deletion then committed.

**Cause.** The guard against new jobs ended with the failed wait, although the entry stayed appended.

**Fix.** After such a failure, a submission on that source first waits for the pending entries.

**Test.** `NoJobIsAcceptedWhileTheDeletionOfItsSourceMayStillCommit`.

**Cost.** It exits with 5 until the quorum returns.
