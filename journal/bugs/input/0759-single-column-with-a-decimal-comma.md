# One column with a decimal comma became two

**Found by.** an independent test of the clients

**Symptom.** With `--decimal-comma` and no header, the line `1,25` gave the features 1 and 25.

**Cause.** The detection of the delimiter ignored the option.

**Fix.** A first line that is one number or two needs `--delimiter`.

**Test.** `CsvReaderTest.SingleColumnWithADecimalCommaIsNotSplit`.

**Cost.** None.
