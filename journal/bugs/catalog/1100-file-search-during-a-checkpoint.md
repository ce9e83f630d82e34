# A test of erasure missed bytes during a checkpoint

**Found by** a run under TSan on a loaded host. `BlobTest.DeletionRemovesTheBytesFromTheFiles` did not find a stored result in SQLite's files.

**Cause.** By reading, since it showed once: the test read the files in directory order. The store's own checkpoint can move a page to the
database file after that was read, and truncate the log before the log is read.

**Fix.** The test reads the log first. Its assertions are the same, and the race can no longer hide bytes that should have been erased.
