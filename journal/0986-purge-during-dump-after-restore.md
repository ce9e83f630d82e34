# After `pg_restore`, a purge exited with 5 while `pg_dump` ran

**Found by** an independent test of the fixes.

**Cause.** `pg_restore --clean` leaves the tables of later jobs. The next purge dropped them, which a dump's locks prevent.

**Fix.** `confirm-restore` drops them.

**Test.** `test_purge_succeeds_during_a_dump_after_a_restore_has_removed_a_job`.

**Limit.** Before the confirmation, or if a dump also ran during it, the purge must still drop them, and fails until the
dump ends. It cannot succeed earlier: the tables may hold purged rows, and there is no job to list as affected.
