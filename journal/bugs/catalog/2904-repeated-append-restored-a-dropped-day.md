# The retry of an append that added nothing restored a dropped day

**Found by** an independent test of the core. The rows returned as an unnamed partition.

**Cause.** The fingerprint had a digest, which covers the name of the partition that the attempt matched or would add.

**Fix.** An append's fingerprint has its set of rows.

**Test.** `test_repeated_append_that_added_nothing_does_not_restore_a_dropped_day`.

**Cost.** None. A first attempt under an earlier release keeps its old fingerprint, and so this gap.
