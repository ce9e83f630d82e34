# Dropped rows stayed at the relays after a series changed k

**Found by** an independent test of erasure, 37 nights after the drop.

**Cause.** Only a job with equal parameters replaced another. A single job's slices stayed until 32 others were done.

**Fix.** A done job replaces all earlier ones of its series, in the log's order. Any finished job is omitted once the sites no longer keep one of its partitions and a later job of the dataset is done. Without that last condition, a series with a short retention would lose its slices before each night.

**Test.** `test_leftover_rows.py`, `RelayKeepsASingleJobsFilesOnlyWhileTheSitesKeepItsRows`.

**Cost.** Of two series on one dataset whose pins expire within a night, each fetches its rows again after a drop. Not timed.
