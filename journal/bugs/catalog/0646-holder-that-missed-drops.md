# A holder that missed two drops could not serve a job pinned between them

**Found by** an audit of the replicas.

**Cause.** It follows all drops in one version, so it never has the job's list, and its collection removed the job's
rows.

**Fix.** A selection names the partitions that its holders have yet to drop, normally none. Searching the subsets of the
dropped names is exponential. The names cross the thin link, so beyond 512 bytes of them a holder still needs a matching
version.

**Test.** `test_holder_that_missed_two_drops_serves_a_job_pinned_between_them`.

**Cost.** At most 512 bytes of names per site, while a holder lags.
