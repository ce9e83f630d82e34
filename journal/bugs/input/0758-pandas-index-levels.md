# The second level of a pandas index was a feature

**Found by.** an independent test of the clients

**Symptom.** With the header `,,x,y`, the second column was clustered under an empty name.

**Cause.** Only the first column could be an unnamed index.

**Fix.** All leading columns without a name are the index. `,,0,1` may also be a row with missing values, so it needs `--header`
or `--no-header`. A later column without a name is refused ([0776](0776-unnamed-index-level.md)).

**Test.** `CsvReaderTest.EveryLevelOfAnUnnamedIndexIsLeftOut`.

**Cost.** None.
