# A coordinator led on an unmounted volume

**Found by** an independent test of operations. The coordinator created an empty SQLite file, and every done job read as `failed`. After the mount, the original stood by, and returning to it lost the jobs in between. A wrong path or URL did the same, and displaced a running leader.

**Cause.** An empty job store counted as an operator's replacement.

**Fix.** See decision 2963. The check precedes the seal, so a running leader is not interrupted.

**Cost.** After the loss of a job store without a backup, the operator runs `catalog-recover --discard-successor`. A start on an empty store reads and replays the log once more before it stands by.

**Tests.** `test_coordinator_stands_by_on_an_unmounted_volume` and `test_empty_job_store_needs_consent_to_replace_one_with_jobs`.
