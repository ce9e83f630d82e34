# After `pg_restore`, a purge failed during a dump that started before the leader

**Found by** an independent test of the fixes for restores. The purge exited with 5.

**Cause.** The dump locked the tables of the jobs that the restore had removed, before the leader [dropped them](0986-purge-during-dump-after-restore.md).
Only the next purge or deletion tried again, so a purge could not ignore the failure.

**Fix.** Those jobs are treated like deleted ones: each leader of a restored store drops their tables in the background, and retries
at least once a minute until that succeeds. Purges, deletions and `confirm-restore` no longer drop them.

**Cost.** A purge can succeed while such a table still has sampled rows, as can `delete`. They stay until the dump ends, which has them too.

**Test.** `test_purge_succeeds_during_a_dump_that_started_before_the_leader_of_a_restored_store`.
