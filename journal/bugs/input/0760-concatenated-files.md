# Of two joined Parquet or Arrow files, one was read

**Found by.** an independent test of the clients

**Symptom.** Two uncompressed parts of equal size, joined by `cat`, gave 60 of 120 rows.

**Cause.** The last footer's offsets happen to fit the first part, and nothing checked the rest of the file.

**Fix.** A file is refused if its closing magic bytes are followed by its opening ones. Parquet is searched only after its last
column chunk. Arrow's reader does not expose the footer's offsets, so that file is searched in full.

**Test.** `tests/interfaces/test_ambiguous_files.py`: `test_concatenated_files_are_refused`.

**Cost.** An Arrow file is read twice.
