# The check for merged integers ignored the reader options

**Found by.** an independent test of that check

**Symptom.** `ingest_rows` refused a list of integers near 2⁶² despite `allow_precision_loss`, and accepted it with one skipped row of NaN.

**Cause.** The check ran without the options, and NaN made its comparison false.

**Fix.** It follows `allow_precision_loss` and omits invalid rows.

**Test.** `tests/interfaces/test_in_process_precision.py`: `test_check_for_merged_integers_follows_the_reader_options`.
