# A restore replayed an old drop after a later ingest

**Found by** an independent test of the catalog. Before an upgrade, one holder dropped a partition and another ingested it again.
After a restore of the job store, one sequence of the acceptances lost those rows.

**Cause.** Manifest format 2 stores no removals, so the drop took the order of the holder's newest version.

**Fix.** A record has a removal for each such drop, with the commit time of the version that made it.

**Test.** `ManifestTest.DropInFormat2HasTheOrderOfItsOwnVersion`.

**Cost.** Commands from before the upgrade are ordered by their hosts' clocks.
