# A replica with over 512 bytes of names to drop could not serve a job

**Found by** an audit of the replicas.

**Cause.** The selection listed every name that the replica had yet to drop, and that list has at most 512 bytes.

**Fix.** A holder [finds consecutive partitions itself](0664-open-late-replica-with-later-partitions.md), so the list has only the names
between the selected ones. A sliding window needs none.

**Test.** `test_holder_that_missed_many_drops_serves_a_job_pinned_between_them`.

**Open.** The limit remains for names between the selected ones, since an arbitrary subset does not fit a site's fixed share of the byte
budget. That case of the test is marked as expected to fail.
