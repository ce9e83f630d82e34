# A rerun preferred a missing registered file to its copy

**Found by** an independent test of the latest fixes.

**Symptom.** After a job, its partition was ingested again with `--register` and dropped, and the input was deleted. `rerun` and
`assign` failed with "registered file is missing", although the job's copy was intact.

**Cause.** A snapshot read the newest entry with the partition's name and digest, whatever the state of its files.

**Fix.** It takes a later entry only if that entry's registered files have their recorded status. If the selected entry is removed
and its files do not, it takes an earlier one that garbage collection has not deleted.

**Tests.** `test_rerun_reads_its_copy_if_a_later_registered_file_is_missing`, both cases.

**Cost.** One status check per registered file of a partition that has several entries.
