# The repair of a site's entry applied half of an interrupted replacement

**Found by** an independent test of the catalog's fixes. An `ingest --replace` was killed, another holder ingested a
partition, and the site's entry was damaged. After `site-accept`, the site had both the replaced and the new partitions.

**Cause.** [The repair](0976-acceptance-at-a-rebuilt-entry.md) takes a removal as applied if the history has a later order,
but still adds the partitions of its version.

**Fix.** The entry was the only record of the holders' versions and of each removal's order and cause, so any repair had to guess. Each
write now stores a copy in a second table, in the same transaction. A damaged entry is read from the copy, and jobs and ingests continue.

**Cost.** Job store version 4. Each entry is written and stored twice.

**Open.** If both copies are damaged, or the entry was before the upgrade, that information is gone. Both guesses can lose acknowledged rows.

| Option | Why not |
|---|---|
| Apply a removal whose partitions the history lacks | The history also lacks the order of a later command that kept a partition, so a purge would erase it |
| Withhold those partitions | After a restore, the command may have been acknowledged |

**Test.** `test_acceptance_applies_all_or_none_of_an_interrupted_replacement`. The case with both copies damaged is marked as expected to fail.
