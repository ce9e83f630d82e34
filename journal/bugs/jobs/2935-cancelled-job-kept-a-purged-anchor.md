# A cancelled job kept a purged anchor in the job store

**Found by** an independent test of erasure.

**Cause.** Only the job's own partitions decided whether a purge deleted its cached rows.

**Fix.** Its plan's lineage decides, both at a purge and when a job ends without a result after one.

**Test.** `test_erasure_covers_the_anchors_that_a_cancelled_job_inherited`, `HeirThatIsCancelledAfterAPurgeKeepsNoCachedRows`.

**Cost.** None.
