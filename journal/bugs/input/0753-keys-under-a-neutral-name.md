# Keys under a neutral name are clustered (open)

**Found by.** a review of the upgrade and the input rules

**Symptom.** A column such as `shopper` with repeated keys, or with a sparse sample of six-digit ones, becomes a feature and
alone decides the clusters.

**Cause.** Keys are recognized only by their name, or by being distinct and sorted, dense or of seven digits.

**Fix.** None is possible from the values. 1,000 draws from the integers 20,000 to 120,000 are a sample of customer numbers or
of incomes, and geometric draws are keys by popularity or counts. The files are the same byte for byte, so any rule refuses both
or reads both. A rule that refused evenly spread integers with 100 times the variance of the other columns refused ordinary
tables, and was removed ([0773](0773-uniform-integers-were-refused.md)).

**Test.** `tests/interfaces/test_ambiguous_files.py`: `test_keys_under_a_neutral_name_are_refused`, an expected failure.

**Cost.** Such a column must be named in `--id-column` or `--ignore-columns`.
