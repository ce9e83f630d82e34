# The audit searched a restored disk before its daemon had reached a coordinator

**Found by** a failed CI run of the `catalog` history with seed 1: `purge_erases` for `region-1/site-2`, at one search.

**Cause.** The checker was wrong. A restored disk erases purged rows when its daemon reaches a coordinator, and the rule assumed that the audit waits for that. The audit waited only for an empty `pending_purges`, which cannot name a restore that no daemon has reported.
With seed 1, the fourth disk fault restores that holder from a backup that precedes the purges. It starts only if the third ends within the 20 s, and must also be the run's last fault. The audit then searched the disk milliseconds after the daemon's restart.

With `--seconds` from 21 to 24, 1 of 12 runs had the same violation at the same holder, in the `idle` search 80 ms after that restore. The next search found no such rows.

| Option | Result |
|---|---|
| Let the listing probe every holder | Links are metered, and a disk can still be restored just after its probe |
| Wait before the audit's first search | Gives every holder 2 s more after its confirmation, which is less strict |
| Keep the first search, and add one after each daemon reports its synchronization | Chosen |

The `idle` search now excuses a holder only if its disk was restored after the purge began, as the searches during the run do. The `synchronized` search excuses nothing, and no command or job reaches a holder before it.
The `fleet` audit had the same gap, and uses the same wait.

**Test.** `test_restored_disk_must_erase_purged_rows_once_its_daemon_reaches_a_coordinator` cuts the holder's region until the first search has ended.

## A second defect of the harness

A host keeps its last command after that has ended. Before a backup, the harness waited for the command's process ID to stop, although the kernel may have reused it. With nearly all 32,768 IDs in use, 4 of 23 runs timed out so.
The wait now ends when the command is reaped. Test: `test_backup_ignores_an_ended_command_whose_process_id_is_reused`.
