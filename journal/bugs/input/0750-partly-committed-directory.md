# A partly committed directory was read as complete

**Found by.** a review of the code

**Symptom.** A Hadoop or Spark output directory with some tasks' files in place and the others in `_temporary/` was ingested
without an error.

**Cause.** `_temporary/` was refused only if the directory had no other file.

**Fix.** A non-empty `_temporary/`, in the directory or above its `KEY=VALUE` levels, is refused unless `_SUCCESS` exists and no
data file is newer. The times tell an unfinished append from the remains of a write that committed nothing.

**Test.** `tests/test_run_files.py`: `test_directory_with_only_some_tasks_committed_is_refused`.

**Cost.** A directory with an abandoned `_temporary/` and no `_SUCCESS` must be cleaned up before it is read.
