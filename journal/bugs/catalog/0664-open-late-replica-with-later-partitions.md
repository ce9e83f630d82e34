# A late replica that already had a later partition could not serve a job

**Found by** an independent test of the jobs. A job without bounds read two days. The replica then ingested three days in
one version. With the first holder down, `assign` was refused. No answer was wrong.

**Cause.** A holder served a selection only from a version with exactly those partitions, apart from `omitted_partitions`.

**Fix.** If no version matches, the holder searches each version for consecutive partitions with the selection's digest. That
covers any number of names before and after the selection, for pins, reads and collection alike. A `rerun` or `assign` also omits
a late holder's names between the selected ones.

**Test.** `test_assign_uses_it_if_it_ingested_a_later_partition_first` and `test_*_reads_only_the_selected_partitions_of_it`.

**Open.** A job's stored selection does not omit a name that was ingested later between the selected ones. A late replica that has
that name thus cannot serve the running job, and does not retain its dropped partitions. The omitted names of the new job were the
attempt: they arrive after the collection, and that case of the test is marked as expected to fail.

| Other option | Why not |
|---|---|
| Search all subsets | Exponential |
| Send the names, or a checksum from which the holder can solve for them | Every request of every job would grow with the partition count; the byte budget has no such term |
| Compute the names for each collection | Reads the partition history once per retained job, in every ingest of a site whose replica lags |
