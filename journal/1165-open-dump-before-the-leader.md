# Open: after `pg_restore`, a purge fails during a dump that started before the leader

**Found by** an independent test of the fixes for restores. The purge exits with 5.

**Cause.** The dump locks the tables of the jobs that the restore removed, before the leader [drops them](0986-purge-during-dump-after-restore.md).

**Why it is open.** Dropping them at the start of the term fixed only the other order. Reporting success would be wrong: the tables may hold
purged rows, and there is no job to list as affected.

**Test.** `test_purge_succeeds_during_a_dump_that_started_before_the_leader_of_a_restored_store` is expected to fail.
