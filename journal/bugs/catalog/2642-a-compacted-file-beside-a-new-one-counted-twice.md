# A compacted file beside a new one counted twice

**Found by** an independent test of the fix. Two appends were compacted into one file, and its directory was appended with a new batch. A job read 165 rows instead of 135.

**Cause.** The catalog compared only the whole input with runs of consecutive appends.

**Fix.** `StoredFileRuns` compares each file, and the whole input, with runs of consecutive stored files, by source values and by float32 roundings. A compacted file then counts as ingested earlier, so an append that also has a new file is refused.

**Test.** `test_a_compacted_file_beside_another_file_adds_no_row_twice`, `RefusesARoundedCompactionBesideANewFile`.

**Cost.** One pass over the stored files of the day, or of the site for an unnamed append, for each new file. Runs are compared by a 64-bit checksum and the row count, since files have no 128-bit hash. A compaction of files that are not consecutive is still added whole.
