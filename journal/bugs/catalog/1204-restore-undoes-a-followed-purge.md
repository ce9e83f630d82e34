# A restore undid a retirement's purge that one holder had followed

**Found by** an independent test of recent fixes. A partition was ingested after the backup, and only one holder followed `site-retire --purge`. If
that holder was accepted first, the other returned the partition. So did any stale holder if the first had never had it, or had
returned the site on a new disk.

**Cause.** A holder stored which partitions it had erased, but not the purge itself, so the restored catalog had no removal to apply to other holders.

**Fix.** Each version without partitions stores the order of the site's last retirement with a purge. A holder commits such a version when it
follows the purge, or returns the site on a new disk. A catalog that lacks the purge applies it with that order, like any other removal.
Later ingests have higher orders, so unlike the [retirement log](1161-outdated-retirement-log.md), this record cannot become outdated.

| Option | Why not |
|---|---|
| A removal with the order at which the holder followed | That can be later than another holder's next ingest, which it would erase |
| Store the order in every version | A stale disk's acceptance commits one that still has the purged partitions, and a removal spares its holder's partitions |

**Cost.** Manifest format 5, and one field each in a holder's record and retention.

**Tests.** `test_followed_purge_of_rows_that_the_backup_lacks_outlives_a_restore`,
`test_purged_rows_of_a_site_that_returned_on_a_new_disk_stay_purged`, and `test_retirement_purges.py`.
