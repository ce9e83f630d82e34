# A part of untyped null vectors was refused

- **Found by** an independent test of the clients.
- **Symptom:** `--skip-invalid-rows` did not skip a part in which pandas had typed the vectors as `null` or `list<null>`.
- **Cause:** Such a column counted as not numeric.
- **Fix:** It is a feature whose every value is null, if it is named or the only candidate. Among inferred features it stays refused, since it may be an empty column of text.
- **Test:** `test_parts_of_untyped_vectors_are_invalid_rows` and `test_untyped_column_makes_rows_invalid_only_if_it_is_named`.
- **Cost:** None.
