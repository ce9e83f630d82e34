# An expired rerun waited, and reported a healthy replica's disk as lost

**Found by** an independent test of a request record. A job's partition was replaced after its retention, and the site gained
a replica. `rerun` waited for its site timeout, and then recommended `site-accept`.

**Cause.** The catalog does not list a holder's earlier partitions, so a job [tries a late holder](../catalog/0663-late-replica-after-a-drop.md)
that may never have had them. That holder took the missing version for a lost disk, for which a job waits.

**Fix.** The selection names such holders. If one cannot pin it, and another holder is known to have had it, it answers
`not_found`. The other holder then decides whether the job waits.

**Test.** `tests/interfaces/test_expired_rerun.py`.

**Cost.** `SiteVersion` has a new field, `unconfirmed_holders`, within protocol 7. If the known holders lack the rows, a job no
longer waits for the repair of such a holder's disk.

**Open.** If no known holder is left in the configuration, the late holder's disk may really be lost, so the job still waits and gives that advice.
`test_expired_rerun_of_a_moved_site_reports_no_lost_disk` is expected to fail.
