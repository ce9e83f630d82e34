# An interrupted command kept purges from a replica without write permission

**Found by** a review of the code, and reproduced on a deployment. An ingest with the API token was interrupted at a node
without `replica_of`. Purged rows stayed there.

**Cause.** A holder records its interrupted command before it follows a purge, and collects only recorded removals.
[That node's daemon](0954-purge-of-a-replica-without-a-token.md) may not record a command.

**Fix.** If the record is denied, the holder commits the purge locally. It collects an unrecorded removal of contents that the
catalog has purged or never listed. Its next command with the token records both versions.

**Tests.** Those in `test_restricted_holders.py` whose names start with `test_purge_erases`.

**Cost.** Until that command, the node follows no plain drop, and the catalog lists it as a holder of purged contents that are
ingested again. Jobs read those at another holder.
