# A report listed the earlier files of equal rows

**Found by.** an independent test of the core

**Symptom.** Two files of a partition were compacted and ingested again. A new job's report listed both, and its labels named the compacted
file. Each list described the job's rows correctly.

**Cause.** The catalog had one file list per name and digest, the first. Labels name the files of the holder's newest copy.

**Fix.** The partition's history row also keeps each later list with its first version, so done jobs' reports do not change. Overwriting the
list would change them, and a second row would look like a removal to the repair of a damaged entry.

**Test.** `tests/interfaces/test_reported_files.py`: `test_report_names_the_compacted_file_of_equal_rows`.

**Cost.** One more query for each new version of a site with one holder. Job store version 5.

**Open.** With replicas, or in an `assign` of an earlier job, one version has several sets of files. Its report must not depend on the holder or
change later, while labels must name files that the holder has now, so the two cannot always agree. The test's case with a replica is expected to fail.
