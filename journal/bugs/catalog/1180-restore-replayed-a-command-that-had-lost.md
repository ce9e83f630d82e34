# A restore replayed a command that had lost to an ingest of unchanged rows

**Found by** an independent test of the replicas. One holder's `--replace` was killed between its manifest and its record. Another holder
then ingested the old partitions again, and prevailed. After a restore of the job store, those partitions were dropped and collected at both.

**Cause.** An ingest raised the order of its unchanged partitions only in the catalog, whereas the losing command was on a disk.

**Fix.** After its record, an ingest with unchanged partitions checks whether another holder has reserved a version that was unrecorded when
the ingest started. If so, it stores their order as `reingested_version`, and its replacement, in a new version if it has committed none.
A version for every such ingest would grow the manifests in ordinary use. Storing the order before the record would let a copy that lost prevail after a restore.

**Test.** `tests/interfaces/test_restored_orders.py`.

**Cost.** One more request to the coordinator for an ingest with unchanged partitions, and one more manifest write if it overlaps another holder's commit.

**Lead.** By reading, a drop that stalls between `renew_overtaken_order` and its reservation, while such an ingest records and checks, is not seen. Not reproduced.
