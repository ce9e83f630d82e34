# A resumed job took the columns of later rows

**Found by** an independent test of the core. After a restart in state `pinning`, the centers had the column names of a later ingest.

**Cause.** The job took its rows from its pin, but its schema from the sites' current state.

**Fix.** The catalog keeps a site's former schemas while a pin may need them, and a job takes that of its version. The stored schema would not do, since a backup may precede it.

**Test.** `test_resumed_job_keeps_the_columns_of_its_pinned_rows`.

**Cost.** One schema in memory per change within the retention period. No format changes.
