# A relay kept a start center that was a purged row

**Found by** the test of random erasure histories, in 2 of 24 seeds, when no purge was pending any more.

**Cause.** A night with a new plan has no purged lineage, but the relays store the centers from which it started, and a distant row is its own center.

**Fix.** A purge also omits the jobs that were pinned before it and started from a job with a purged lineage. A later job that starts from those centers is a dependent of a listed job, and goes with its deletion.

**Test.** `test_erasure_histories.py`, seed 0.

**Cost.** That job's successor fetches its rows again.
