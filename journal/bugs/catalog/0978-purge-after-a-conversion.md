# A purge missed the same rows in replaced appends

**Found by** an independent test of the operator's tools. Appended files were converted to named partitions with
`--replace`. The purge of a day listed no job, and its rows stayed in a pinned unnamed partition.

**Cause.** A purge matched only names.

**Fix.** It also covers the site's removed unnamed partitions with the digest or a file checksum of the purged contents.
The holder applies that before the command ends.

**Test.** `test_purge_covers_the_replaced_appends_of_the_same_files`.

**Cost.** Nine bytes per file without IDs in records and in the history, and one more request per purge. Job store
version 2 has no checksums of files without IDs, so only the digest matches those.
