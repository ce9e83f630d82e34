# A deletion that committed late was applied only at the next restart

**Found by** an independent test of the core. `delete` failed without a quorum, and its entry committed later. The pin was released, but the job was served until a restart.

**Cause.** The request marked the record as deleted, and only if its own wait had succeeded.

**Fix.** `JobDeleter::apply_deletions` follows the log's list of deletions, and is the only code that deletes a record. The request, a takeover and the maintenance loop all call it.
A takeover reads no record for a job that its index shows as deleted, or that the job store lacks.

**Test.** `DeletionThatCommitsAfterItsRequestHasFailedIsApplied`.

**Cost.** None in formats. A late deletion is applied within one interval of the maintenance loop.
