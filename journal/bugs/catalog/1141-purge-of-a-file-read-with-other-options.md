# A purge missed an append that read the same file with other options

**Found by** an independent check of recorded histories. A file was appended without IDs, converted to a named partition with `--id-column`,
and purged. The append's rows stayed, and its job was not listed.

**Cause.** Files were matched by a checksum that covers IDs and weights.

**Fix.** They also match by a checksum of the features alone, by one of the file's bytes, or by path, size, inode and change time.
The bytes identify a moved file from which other features were read. The path alone would match every day that passed through one staging file.

**Test.** `test_purge_covers_an_append_of_the_same_file_with_other_reader_options`.

**Cost.** Two more checksums per file in the manifest, and three in the catalog's history. Ingest reads a decoded file once more, with the columns
that it ignores. Registering 2 of the 128 float64 columns of a cached Parquet file of 500,000 rows took 0.24 s instead of 0.20 s (best of ten, on a
loaded host). With all columns, the difference was within the noise.

A file that was ingested before the upgrade has neither checksum, and the store cannot compute that of its bytes.
