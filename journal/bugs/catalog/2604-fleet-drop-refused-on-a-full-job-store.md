# A drop at all sites was refused on a full job store

**Found by** an independent test of the fix. `drop-partition --all-sites` exited with 4, while `--site` worked.

**Cause.** Its operation's record was an ordinary write.

**Fix.** A drop's record may use the reserved space.

**Test.** `test_full_job_store_takes_a_drop_at_all_sites`.
