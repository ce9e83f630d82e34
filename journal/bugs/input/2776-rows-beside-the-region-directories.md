# `run` and `predict` omitted rows beside the region directories

**Found by.** a review of the manual and the journal

**Symptom.** With `INPUT/today.parquet` beside `INPUT/archive/2029/`, the job was done on the archive alone, with a warning.

**Cause.** Any two levels of directories are taken for regions and sites, and [0119](../../decisions/input/0119-users-files-and-mistakes.md) allows related files beside them.

**Fix.** Such a file is refused if it has the column names of the sites' files. Other files still give the warning.
Refusing arrays of the same dimension was withdrawn: reference centers and misplaced rows can have the same bytes, and the released manual allows the former.

**Test.** `test_job_commands.py`.

**Cost.** A related table with the same columns must be kept outside `INPUT`.
