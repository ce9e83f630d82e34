# Foreign files, emptied replicas, failing writes and stalled commands

**Found by** reviews of the manual and the code.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| Any file in a dataset's directory, such as `Thumbs.db` or a renamed `.rows.bak`, stopped its commits and purges | It counted as an earlier release's | Only those releases' names do. Other files are neither read nor erased | `LockedDatasetTest.OperatorsFilesStopNoCommandAndStay` |
| A manual replica whose directory was emptied or unmounted could be assigned, and later removed as surplus | Only present copies made a replica manual | Missing ones do too, and it is refilled without an assignment | `CopyPlannerTest.RefillsAnOperatorsEmptiedReplicaWithoutAssigningIt` |
| A disk that failed its writes kept its site's ingest from moving to another holder | The daemon checked only `access` | It writes and syncs a file before each attempt | `test_failing_disks.py` |
| A stalled local command that held the lock blocked an operation for ever | The polling for the lock counted as progress | The site fails by name if the lock's holder writes nothing for the site timeout | `test_site_whose_lock_a_stalled_command_holds_fails_by_name` |

**Cost.** One sync per attempt at an ingest with `--all-sites`. A local command that only reads for the whole site timeout also fails an operation that waits for it.

**Leads that needed no change.** `log_file.cc` already rewrites its file after an I/O error (`FileWithAnUnwritableBlockIsReplaced`).

**Open.** `complete_objects` syncs reopened descriptors. Linux reports an unseen writeback error to those too, unless it has evicted the inode in between, which was not reproduced.
A `site-retire` without a key runs again after an `--undo` if the site has not ingested since. It erases nothing, but its late retry equals a deliberate repetition, which `test_dataset_command_retries.py` requires to succeed.
