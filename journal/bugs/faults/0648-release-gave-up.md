# A deleted job's pins and labels stayed at a site that was down for over a day

**Found by** a review of the documented limits.

**Cause.** Every release gave up after a day.

**Fix.** A release that removes files continues, hourly after the first day, until the node answers or leaves the
configuration. That of a done job frees only memory, and still ends.

**Test.** `JobLifecycleTest.DeletionReachesASiteThatReturnsAfterDays`.

**Cost.** One release an hour for each such job, and its record in the leader's memory.
