# A label block could have more row indexes than rows

**Found by.** the `label_file` fuzzer

**Symptom.** A block with a valid checksum gave a batch whose columns had different lengths.

**Cause.** The stored count of row indexes was not compared with the row count.

**Fix.** Such a block gives `data_loss`.

**Test.** `LabelDirectoryTest.BlockWithMoreRowIndexesThanRowsIsRefused`.

**Cost.** None.
