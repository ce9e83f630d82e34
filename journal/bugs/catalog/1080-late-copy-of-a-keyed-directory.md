# A lagging replica's keyed directory ingest undid a replacement

**Found by** an independent test of recorded histories. Both holders ingested a directory of days with one key per night. The
replica ran night 2 after the first holder's night 3 had corrected day 1. Jobs then read the old day 1, and night 3 was
refused as a late retry.

**Cause.** A key counted as used only for the partitions that carried it. A partition has only the key of the ingest that
first stored it, and an ingest that changed no partition left no key in the catalog.

**Fix.** A key that any holder of the site has used restores no replaced or dropped contents. A record lists the keys of its
new versions, and the catalog keeps them. Holders report them again after a restore.

**Test.** `test_late_copy_of_a_keyed_directory_undoes_no_replacement` and
`test_late_copy_of_a_keyed_ingest_of_unchanged_rows_undoes_no_purge`.

**Cost.** One more catalog record for each keyed ingest that changes nothing. See also [1221](1221-keys-from-before-the-upgrade.md).
