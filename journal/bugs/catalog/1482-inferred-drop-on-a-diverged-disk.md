# Accepting a diverged disk deleted a partition at the replica

**Found by** an independent test of the operator's tools. A holder lost a version and was accepted, and the job store was later restored to before that loss.
Its next acceptance dropped a partition that only the replica had. Accepting a later disk backup after an earlier one did the same.

**Cause.** The catalog took a partition that a higher version of the same store no longer listed for dropped, although that version did not descend from the recorded one.

**Fix.** A disk that lacks the recorded version reports the site's partitions as not dropped by a command, so only its stored removals apply.

**Test.** `test_diverged_disks.py`.
