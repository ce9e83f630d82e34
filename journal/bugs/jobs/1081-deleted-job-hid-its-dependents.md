# A purged row stayed in a job that neither the purge nor a deletion named

**Found by** an independent test of recorded histories. Three warm-started nights kept the center of a one-row segment. After
night 2 was deleted, the purge of day 1 listed night 1, whose deletion named no dependent. Night 3 still had the row.

**Cause.** The search for dependents skipped deleted jobs. A deleted job without a direct dependent also lost its versions,
so no purge listed it.

**Fix.** `delete` also names the jobs that depend on it through deleted ones. The result and the pins are freed as before, but
the record keeps its versions while it has such a dependent, and purges list it.

**Test.** `test_erasure_reaches_the_warm_starts_of_deleted_jobs`.

**Cost.** Each deleted job of a chain of warm starts keeps its version list until the chain's later jobs are deleted. The
versions of jobs that were freed before the upgrade are gone, so no purge lists those.
