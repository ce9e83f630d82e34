# An unnamed index level after a named one was a feature

**Found by.** an independent test of the client fixes

**Symptom.** With the header `region,,x,y` and `--ignore-columns region`, the second column was clustered under an empty name.

**Cause.** [0758](0758-pandas-index-levels.md) covers only the leading columns.

**Fix.** Such a column is refused unless `--feature-columns` decides. Leaving it out would drop a feature whose name was
omitted.

**Test.** `tests/interfaces/test_ambiguous_files.py`: `test_unnamed_index_level_after_a_named_one_is_no_feature`.

**Cost.** A feature without a name needs `--feature-columns '*'`.
