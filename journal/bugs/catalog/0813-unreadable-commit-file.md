# A coordinator without free descriptors reported a restore

**Found by** an independent test of the periodic restore check. At its limit of open files, a leader on SQLite logged a restore. If a
descriptor became free at that moment, it stored the alarm, and every job waited for `confirm-restore`.

**Cause.** Any failure to open `FILE.commits` counted as a missing file.

**Fix.** Only `ENOENT` does. Other failures are errors of the job store.

**Test.** `test_descriptor_exhaustion_is_not_reported_as_a_restore`.
