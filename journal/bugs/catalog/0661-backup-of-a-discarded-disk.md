# A site's backup was reported as a restore of the job store

**Found by** an independent test of the jobs. After `site-accept` of an empty or old disk, a backup that was exactly one
version later was put back. The next ingest recorded it, and the jobs of all datasets waited for `confirm-restore`.

**Cause.** The catalog refused the discarded disk's last version, but took an earlier one as the successor of the
accepted version. A record of an acknowledged version counts as a write that the store has lost.

**Fix.** An acknowledged ancestor of the discarded version is a conflict, whose message names `site-accept`.

**Test.** `test_backup_of_a_discarded_disk_needs_an_acceptance_and_no_confirmation`.

**Cost.** None.
