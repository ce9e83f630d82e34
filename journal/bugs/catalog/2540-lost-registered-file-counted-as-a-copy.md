# A deleted or overwritten registered file counted as a copy

**Found by** an independent test of the core. With a copy count of 2, a registered file was deleted. No copy was reported as missing, and the loss of one more disk lost the rows.

**Cause.** The scrubber took the status only of the files in the store. Warm nights do not read old days, so only the weekly verification noticed.

**Fix.** An object's status covers its registered files. Damage is also reported while an ingest holds the writer lock.

**Test.** `test_a_lost_registered_file_is_repaired_without_a_job` and `ScrubberTest`.

**Cost.** One `stat` per registered file and scan. A node sends an object store one request per second, so it notices a lost object after as many seconds as it has registered objects.
An input file that is deleted while a job still pins its partition is replaced by a stored copy.
