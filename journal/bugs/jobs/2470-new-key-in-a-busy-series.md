# A new key in a series returned the job of another key

**Found by** an independent test of the core. A day was ingested again while its job ran. `submit --series` with a new key then exited with 0 and that job, on half of the confirmed rows,
and later gave a second job.

**Cause.** An equal request returned the series' unfinished job, whatever its key, because the server could not tell a caller's key from the random one of a client.

**Fix.** A caller's key that is new gives `conflict` while the series is busy. The clients mark their random keys with `is_key_generated`. Such a request still returns the unfinished job,
but only if that job has no pin yet, or has pinned the partitions that it would select now.

**Tests.** `test_new_key_never_returns_the_unfinished_job_of_another`, `test_repetition_without_a_key_is_refused_once_the_unfinished_job_has_older_rows`.

**Cost.** One more member of the submit request.
