# A disk backup applied a refused replacement

**Found by** an independent test of recent fixes. The disk was copied between the manifest and its refused record. Its acceptance
dropped an acknowledged partition after a later `--replace`, a restore of the job store or a repair.

**Cause.** The catalog then no longer shows that the record was refused.

**Fix.** `site-accept` has more evidence against the disk's newest, unacknowledged version.

| The catalog has | It rolls back if |
|---|---|
| A later replacement | `superseded` lacks this replacement's digest. Comparing only the orders would also undo a recorded one |
| A later version of the store, without this version's removal | The version removes contents that are still current. A refused ingest without `--replace` had the same bug |
| A rebuilt entry | Likewise, and the holder has a later reservation. A refused command now stores one after its rollback |

**Cost.** One more request after a refused record. Until that holder's next version, an unchanged ingest at another holder may write one more manifest.

**Open.** If the job store is restored from before the refusal too, no evidence is left. The same two backups, and the same disk of the other holder, result
if the replacement was acknowledged just before that holder's ingest. A rollback would then delete acknowledged rows. Rolling back there was not tried.
By the code, a repair also applies a version that was killed and later rolled back, if its holder has reserved none since. It looks like any interrupted replacement.

**Tests.** `test_disk_backup_with_a_refused_replacement_keeps_earlier_partitions`, whose `restore` case is expected to fail,
`test_disk_backup_has_a_replacement_only_if_it_was_recorded` and `test_disk_backup_with_a_refused_ingest_replaces_no_partition`.
