# `header=0` meant no header

**Found by.** a review of the code

**Symptom.** `header=0`, which in pandas selects the first line as the header, read a numeric header as a row.

**Cause.** The value was passed on as `--header=0`, which the option parser takes for false.

**Fix.** `header` must be a boolean, since 0 is ambiguous. The other boolean reader options are checked as they are for tables.

**Test.** `tests/interfaces/test_estimator_input.py`: `test_header_must_be_a_boolean`.

**Cost.** None.
