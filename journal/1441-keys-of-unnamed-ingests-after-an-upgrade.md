# A late copy with the key of an unnamed ingest from before the upgrade undid a removal

**Found by** an independent test of recent fixes. Under release 6a70870, one holder ran an append or an unnamed `--replace` with a key. After the upgrade it
purged or replaced those rows, and a late copy with that key at another holder returned them.

**Cause.** A record [omitted the keys](1221-keys-from-before-the-upgrade.md) of all unnamed partitions, because the key of a lost one must stay free.

**Fix.** It has the key if a command at this holder removed the partition, or the catalog lists it as superseded or purged. Neither holds for a lost one.

**Test.** `test_late_copy_with_the_key_of_an_unnamed_ingest_undoes_no_removal`.

**Open.** If the rows were removed before the upgrade, the catalog learns the key but still accepts the copy, because its migration keeps only the names of removed
partitions. Copying their digests from the history, except those of lost ones, is untried.
`test_late_copy_with_a_key_undoes_no_removal_from_before_the_upgrade` is marked as expected to fail.
