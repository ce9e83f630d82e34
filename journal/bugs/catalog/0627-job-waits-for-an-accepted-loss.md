# Jobs waited for a partition whose loss was accepted

**Found by** an independent test of the catalog. After `site-accept`, every job without bounds waited for a partition that was
lost, or that was ingested and dropped after the job store's backup.

**Cause.** The acceptance left no trace of the name, so the site seemed never to have had it.

**Fix.** An acceptance keeps each former name that is not current, and a stored removal also counts.

**Test.** `tests/interfaces/test_accepted_removals.py`.
