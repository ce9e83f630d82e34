# Stale parts were read if they were named

**Found by.** a review of the manual and the journal

**Symptom.** `DIRECTORY/*.parquet` counted the rows of two writes, although `DIRECTORY` was refused.

**Cause.** Named files skipped every check of a directory, so that a user could read only some shards.

**Fix.** They still may be only some. But those of one directory must be of one write: one shard count, no cache file beside its source, and all or none in `_metadata`.
Without such evidence, a stale `part-2` has the same name and bytes as the third part of a complete write.

**Test.** `test_stale_directories.py`. Its former test required that named parts of two writes are read.

**Cost.** Files of two writes need two ingests or two directories. Each directory with several named files costs a look-up of `_metadata` per ancestor.
