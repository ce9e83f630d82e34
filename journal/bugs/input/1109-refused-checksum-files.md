# A directory with `checksums.sha512` or `NOTES.doc` was refused

**Found by** an independent comparison with 6a70870. It is a regression of [0761](0761-data-file-named-like-a-document.md).

**Cause.** That fix limited the extensions of such names, and its list lacked common ones.

**Fix.** The list has the other checksum, signature and office formats. Names that could hold rows, such as `notes.json`, stay refused,
which the changelog now says. An independent test of the fix showed that this includes `sums-r-00000` and `shop.org`.
Another found more names to skip, such as `SHA256SUMS.txt.asc` and `checksums.sfv`.

**Test.** `InputListingTest.ChecksumsSignaturesAndOfficeDocumentsAreSkipped`.
