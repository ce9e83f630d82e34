# A stale clone of the job store took over

**Found by** an independent test of the operator's tools. After a recovery from a base backup or a promotion, the lost region booted and led again, and later done jobs read as `failed`.

**Cause.** A physical copy has the ID and the location of its original, so the original looked like a restored backup. The only check needed a process that had led before.

**Fix.** Epoch entries name the physical server. One that has led, and lacks the term of a later one, stands by (decision 2504). A failover within a term is recorded too.

**Cost.** Two entries whenever the server or its address changes. `LogMember` and `LogReply` have two more fields, and `LogSummary` lists whole members.

**Tests.** `ClonedStoreTest`, `test_former_server_stands_by_after_its_clone_has_led` and `test_former_sqlite_file_stands_by_after_its_copy_has_led_at_the_same_path`.
