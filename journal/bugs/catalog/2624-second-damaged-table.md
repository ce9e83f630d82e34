# A second damaged table blocked the repair of the log

**Found by** an independent test of the fix. With zeroed pages in `log_entries` and `chunks`, no coordinator led.

**Cause.** The repair ended with a `VACUUM`, which reads every table.

**Fix.** The repair continues if `VACUUM` finds damage.

**Cost.** The discarded tables' pages then stay allocated.

**Tests.** `test_job_stores_replica_is_repaired_although_another_table_is_damaged`.
