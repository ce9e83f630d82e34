# After `pg_restore`, a purge exited with 5 while `pg_dump` ran

**Found by** an independent test of the fixes.

**Cause.** `pg_restore --clean` leaves the tables of later jobs. The next purge dropped them, which a dump's locks prevent.

**Fix.** A leader drops them before it serves a restored store, and tries again at `confirm-restore`.

**Test.** `test_purge_succeeds_during_a_dump_after_a_restore_has_removed_a_job`. It now waits for the leader before the dump;
its unconfirmed case could fail only because no coordinator led yet.

**Limit.** A dump that [started before the leader](1165-open-dump-before-the-leader.md) still failed a purge, so the leader now drops them in the background.
