# A replica's keyed ingest was refused every night

**Found by** an independent test of [1080](1080-late-copy-of-a-keyed-directory.md). Each holder ingested its directory with the night's key, and then
dropped the oldest day. The second holder's directory still had that day, so it never stored a new one.

**Cause.** One dropped partition refused the whole input under a used key.

**Fix.** Such an ingest omits the dropped partitions with a warning, which is the result of running it before the drop. It is still refused
with `--replace`, or if nothing remains.

**Test.** `test_copy_of_a_keyed_directory_omits_the_day_that_was_since_dropped`.
