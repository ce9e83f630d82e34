# Any purge revoked every version from before the upgrade

**Found by** an independent test of the operator's tools, in a random session.

**Symptom.** At an upgraded site, a purge of a partition `day2` that was ingested after the upgrade refused the reruns of jobs
that never read it, and listed them for deletion.

**Cause.** The catalog has no partitions for the versions of release 0.1.0, so each purge revoked them all.

**Fix.** Those versions have only unnamed partitions. They are revoked by a purge of an unnamed partition, or by a purging
replacement that keeps none.

**Tests.** `test_purge_of_a_named_partition_spares_the_upgraded_version`.

**Cost.** None. A purge of a later unnamed partition still revokes them, since that release's replacements reused the names.
