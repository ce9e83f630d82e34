# The retry of a replacement succeeded although an earlier partition remained

**Found by** an independent test of a request record. `ingest --replace --purge --key` lost the coordinator after its manifest, and a lagging replica
then copied an earlier partition. The retry exited with 0, but that partition was not erased, and a job had 230 rows instead of 30.

**Cause.** The copy raised the partition's order above the interrupted removal's, whose record thus spared it. A running command checks its
removals, but a keyed retry only checked that its own rows were current.

**Fix.** The retry fails with `conflict` if the site has kept a partition that its version removed from the manifest. A new `--key` completes
the replacement.

**Rejected.** Completing the removal with a new order: the catalog does not know whether a copy or a deliberate ingest raised the order, so that could
erase acknowledged rows. Not raising the order for a copy: after a restore, the result would depend on which holder is accepted first.

**Cost.** The retry also fails if the other ingest was deliberate, as a running command does. The other partitions are already removed.

**Test.** `test_retry_fails_if_a_copy_has_kept_a_replaced_partition`.

**Open.** If the replacing holder never had the partition, and a third holder copies it, the manifest cannot tell it from a later ingest.
Untried, because it changes a stored format: keep each partition's first order in the site's entry, or the removed contents in the manifest.
`test_retry_fails_if_a_copy_has_kept_a_partition_that_its_holder_never_had` is marked as expected to fail.
