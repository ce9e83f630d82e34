# A complete CSV file with a short last number was refused

**Found by.** an independent test of the client fixes

**Symptom.** A file that ended in `0.0` without a line break was refused as truncated if the values above had long fractions.

**Cause.** The rule tried in [0757](0757-truncated-csv.md).

**Fix.** The rule is removed. Even below fractions of one length, a short value can be complete, as in a line that was typed or
that writes zero as `0`.

**Test.** `CsvReaderTest.ShortLastNumberNeedsNoLineBreak`.

**Cost.** A file that is cut within its last number is read again.
