# `profile` overwrote one of its outputs with the other

**Found by.** an independent test of the clients

**Symptom.** With one path for `--output` and `--moves-output`, only the moves remained. `--output s.csv` wrote Parquet under that
name.

**Cause.** Neither path was checked.

**Fix.** Both cases are refused before any request.

**Test.** `tests/interfaces/test_later_rows.py`: `test_profile_refuses_outputs_that_would_lose_or_mislabel_a_file`.

**Cost.** None.
