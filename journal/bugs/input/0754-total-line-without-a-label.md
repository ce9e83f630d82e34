# A total line without a label was a row

**Found by.** a review of users' files

**Symptom.** The last line of a CSV file held the sums of its columns, and got a center of its own.

**Cause.** Only the label of such a line was recognized.

**Fix.** The reader keeps each feature's sum. It refuses the file if the last row equals the sums, within 0.1% of the summed
magnitudes, in at least half of the features that have three terms, and one of those values exceeds all above it. The tolerance
covers rounded totals, the half covers columns of means, and the last condition excludes a chance match on one-hot data. A line of
means alone lies inside the data, and is still read. [0777](0777-sums-among-other-statistics.md) extends the check,
and [0880](0880-chance-sums-were-refused.md) requires more evidence.

**Test.** `CsvReaderTest.LastLineOfSumsWithoutALabelIsRefused`.

**Cost.** A few operations per value.
