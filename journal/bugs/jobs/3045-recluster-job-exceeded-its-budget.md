# A recluster job exceeded its budget of 0 bytes

**Found by** an independent test of the fixes to retries. Its source was deleted while it ran.

**Cause.** The job was charged for the deletion's entry, which passed it the pin.

**Fix.** A recluster job has no pin step.

**Test.** None in the suite: the deletion must commit while the job runs.

**Cost.** None.
