# Uniformly distributed integer features were refused

**Found by.** an independent test of the client fixes

**Symptom.** Incomes beside ages, and pixel coordinates beside a 0/1 column, were refused as keys, even with standardization and
in `predict`.

**Cause.** The rule tried in [0753](0753-keys-under-a-neutral-name.md).

**Fix.** The rule is removed; that entry shows why no threshold repairs it.

**Test.** `tests/interfaces/test_ambiguous_files.py`: `test_uniform_integers_are_features`.
`CsvReaderTest.KeysAreRecognizedByTheirValues` has its evenly spread incomes again.

**Cost.** Evenly spread keys under a neutral name are features again.
