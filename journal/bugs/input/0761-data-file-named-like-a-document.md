# A data file with a name like a document's was skipped

**Found by.** an independent test of the clients

**Symptom.** `basket_sums.csv.bz2` was skipped, and its day became an empty partition.

**Cause.** The pattern for `SHA256SUMS`, `README` and `NOTES` took any prefix of `SUMS`, and any extension.

**Fix.** It names the usual checksum files, and takes only the extensions of text and signatures.
[0778](0778-readme-blocked-a-directory.md) widens that for `README` and `LICENSE`.

**Test.** `InputListingTest.DataFileWhoseNameResemblesADocumentIsNotSkipped`.

**Cost.** A document with another unknown extension is refused like any unknown file.
