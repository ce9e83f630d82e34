# A purge did not list a job whose record was damaged

**Found.** An independent test of the operator's tools. With one flipped bit in a done job's record, `drop-partition
--purge` listed no job, while the job's coreset, with all 1,500 rows, stayed in the store.

**Cause.** A damaged record reads as a failed job without versions. The index of pins leaves failed jobs out, and the
removal of their blobs spares damaged ones.

**Fix.** The index keeps a damaged job until it is purged. It is listed for every site of its dataset that has purged
rows, and the sites keep its pins and labels.

**Test.** `JobLifecycleTest.PurgeListsAJobWithADamagedRecordUntilItIsDeleted`.

**Cost.** A damaged job is listed even if it never read the purged rows.
