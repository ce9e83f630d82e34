# A second upgrade used the first one's log

**Found by** an independent test of the operator's tools. After going back to `f3085ca` to undo a drop, a second upgrade beside the relays' old log deleted the restored rows again, and a purge omitted a job.

**Cause.** The check compared only the sites' versions, which do not change without an ingest. The store then looked like a backup from before the upgrade, which may join the log.

**Fix.** Every release takes the lease with an epoch of at least the database's time. The conversion keeps the earlier release's last epoch in `earlier_lease`, and the import refuses a log that began before it. This also covers a log that `bbe29959` began.

**Limit.** If the earlier release never started on the restored store, that store is a backup, and the log prevails.

**Test.** `test_second_upgrade_refuses_the_first_ones_log_once_the_earlier_release_has_led_again`.
