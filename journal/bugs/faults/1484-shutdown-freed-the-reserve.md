# A restart on a full disk lost the job store's reserve

**Found by** an independent test of the operator's tools. Another writer took the space during the restart, so no coordinator became the leader and no job could be deleted.

**Cause.** A clean shutdown removed `FILE.reserve`.

**Fix.** The file stays.

**Test.** `test_sqlite_reserve_outlives_a_shutdown`.

**Cost.** A stopped SQLite store occupies at least 16 MiB more.
