# The repair of a site's entry applies half of an interrupted replacement

**Found by** an independent test of the catalog's fixes. An `ingest --replace` was killed, another holder ingested a
partition, and the site's entry was damaged. After `site-accept`, the site had both the replaced and the new partitions.

**Cause.** [The repair](0976-acceptance-at-a-rebuilt-entry.md) takes a removal as applied if the history has a later order,
but still adds the partitions of its version.

**Open.** Two fixes were rejected on analysis, since each can lose acknowledged rows.

| Option | Why not |
|---|---|
| Apply a removal whose partitions the history lacks | The history also lacks the order of a later command that kept a partition, so a purge would erase it |
| Withhold those partitions | After a restore, the command may have been acknowledged |

**Test.** One case of `test_acceptance_applies_all_or_none_of_an_interrupted_replacement` is marked as expected to fail.
