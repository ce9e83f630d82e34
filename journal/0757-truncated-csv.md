# A truncated CSV file was ingested

**Found by.** a review of the documented limits

**Symptom.** A file that was cut within its last number was read with a wrong last value, and without its later rows.

**Cause.** A last line needs no line break, and a prefix of a number is a number.

**Fix.** A last number without a line break is refused if it has fewer characters after its decimal separator than each of at
least 16 above it, or under half as many where their lengths vary. Refusing every file without a final line break would refuse
many complete ones. No fix is possible for a cut at a line end, within an integer, or at a row boundary of `.fvecs`: the remaining
bytes are exactly those of a complete, shorter file, and neither format has a length or an end marker.

**Test.** `CsvReaderTest.LastNumberThatHasLostDigitsIsRefused`; the cut at a line end is an expected failure in
`tests/interfaces/test_ambiguous_files.py`.

**Cost.** One search of each line's last field.
