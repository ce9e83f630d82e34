# A report lists the earlier files of equal rows (open)

**Found by.** an independent test of the core

**Symptom.** Two files of a partition are compacted and ingested again. A new job's report lists both, and its labels name the compacted
file. Each list describes the job's rows correctly.

**Cause.** The catalog has one file list per name and digest, the first. Labels name the files of the holder's newest copy.

**Options.** Two changes were examined, and neither was built. Overwriting the list would change done jobs' reports, and lose the file
checksums by which a purge finds replaced appends. A second history row needs a new version for equal contents, and would still be wrong for
a replica with other paths. A fix needs a file list per holder.

**Test.** `tests/interfaces/test_reported_files.py`: `test_report_names_the_compacted_file_of_equal_rows`, expected to fail.
