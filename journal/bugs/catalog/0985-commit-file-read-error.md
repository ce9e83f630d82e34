# A read error on `FILE.commits` counted as a restore

**Found by** an independent test of the fixes. After a transient EIO, all jobs waited for `confirm-restore`.

**Cause.** A failed read looked like an empty file, and a failed `statx` like a copy. The leader stores such evidence.

**Fix.** Both fail the operation instead.

**Test.** `test_read_error_on_the_commit_file_is_no_evidence_of_a_restore`, for the read.
