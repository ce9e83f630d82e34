# A purge missed an append that read the same file with other options

**Found by** an independent check of recorded histories. A file was appended without IDs, converted to a named partition with `--id-column`,
and purged. The append's rows stayed, and its job was not listed.

**Cause.** Files were matched by a checksum that covers IDs and weights.

**Fix.** They also match by a checksum of the features alone, or by path, size, inode and change time. The path alone would match every day
that passed through one staging file.

**Test.** `test_purge_covers_an_append_of_the_same_file_with_other_reader_options`.

**Cost.** One more checksum per file in the manifest, and two in the catalog's history.

**Open.** Neither matches if the file was moved or touched and other features were read from it. That needs a checksum of the file's bytes, and so
a read of the columns that the ingest ignores. One case of the test is marked as expected to fail. A file with IDs or weights from before the upgrade has no
checksum of its features.
