# After a repair, a rerun on current rows was refused as purged

**Found by** an independent test of recent fixes. One holder's `ingest --replace --purge` was interrupted, and another ingested an old partition again.
If the repair of the site's entry accepted the first holder first, jobs on that partition could never be rerun.

**Cause.** The first acceptance purged and revoked the partition. The second returned it, but left the revocation.

**Fix.** If a holder's first acceptance at a rebuilt entry returns a partition, it also removes the revocations of its versions that ended after the rebuild.

**Test.** `test_repair_revokes_no_partition_that_an_interrupted_purge_spares`.
