# Keys under a neutral name were clustered

**Found by.** a review of the upgrade and the input rules

**Symptom.** A column such as `shopper` with repeated keys, or with a sparse sample of six-digit ones, became a feature and alone
decided the clusters.

**Cause.** Keys were recognized only by their name, or by being distinct and sorted, dense or of seven digits.

**Fix.** The file is refused if an integer column is evenly spread over a wide range and has 100 times the variance of the others.
Such a column is ambiguous, and decides the result if it is read. A warning left the wrong result in place, and refusing every
dominant integer column would refuse ordinary incomes and counts. No rule can do both for unevenly spread keys: the same values
under the same name are a valid column of counts. That case stays open. A registered file is not inspected again, so one that an
earlier release accepted stays readable.

**Test.** `CsvReaderTest.EvenlySpreadIntegersThatWouldDecideTheClustersNeedAnOption`; the open case is an expected failure in
`tests/interfaces/test_ambiguous_files.py`. The incomes that `KeysAreRecognizedByTheirValues` accepts were evenly spread, and so
were exactly such a column; they are now skewed.

**Cost.** A dominant feature of uniformly distributed integers needs `--feature-columns '*'`.
