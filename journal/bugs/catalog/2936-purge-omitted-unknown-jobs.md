# A purge omitted lost jobs, and the labels of jobs that the log lacks

**Found by** an independent test of the operator's tools.

**Cause.** A lost job is stored as failed, which meant that it has no samples. A site erased only labels whose job's pin showed a purged partition.

**Fix.** A purge lists the dataset's lost jobs from the first reader of the rows on, since their lineage is unknown. While a purge is pending, a site erases the labels of each job without a pin, unless their header shows another dataset or only partitions that are live on that disk.

**Test.** `test_unknown_job_erasure.py`.

**Cost.** The list may name lost jobs without those rows. A purge erases unpinned label files that have no header, whatever their dataset.
