# Upgraded rows counted twice in another order

**Found by** an independent test of the operator's tools. Rows that `f3085ca` had ingested were appended again in another order, also after their purge.

**Cause.** Releases before the catalog log stored only checksums that depend on the order.

**Fix.** The leader asks a site for the missing checksums of its imported objects in each synchronization. The site reads the rows, before it deletes any, and the catalog adds the checksums to the partition's files. They cover the rows' float32 roundings, which is all that those releases stored.

**Rejected.** Computing them during the import would miss the partitions that `bbe29959` has imported, and an object that is unreadable at that moment.

**Cost.** A site reads each imported partition once, and its commands wait for that.

**Limit.** Rows that were deleted before this release, or whose site's own node no longer has them, are still recognized only in their order.

**Tests.** `test_upgraded_appends.py`.
