# A late copy with the key of an unnamed ingest from before the upgrade undid a removal

**Found by** an independent test of recent fixes. Under release 6a70870, one holder ran an append or an unnamed `--replace` with a key. After the upgrade it
purged or replaced those rows, and a late copy with that key at another holder returned them.

**Cause.** A record [omitted the keys](1221-keys-from-before-the-upgrade.md) of all unnamed partitions, because the key of a lost one must stay free.

**Fix.** It has the key if a command at this holder removed the partition, or the catalog lists it as superseded or purged. Neither holds for a lost one.

**Test.** `test_late_copy_with_the_key_of_an_unnamed_ingest_undoes_no_removal`.

## Rows that were removed before the upgrade

**Cause.** The catalog learned the key but still accepted the copy, because its migration kept only the names of removed partitions.

**Fix.** The migration copies their digests from the history, except those of retired partitions and those before an accepted loss of their name. Only a holder's check of a new
ingest uses them. The catalog's check of a record does not: 6a70870 could return to earlier contents without a key, and a restore must replay that.

**Cost.** 6a70870 stored the acceptance of missing files like a drop. Repeating such a lost ingest at another holder now needs a new key or none, as it did at its own holder.
The loss of a whole disk is not affected. Both were run with that release's programs.

**Tests.** `test_late_copy_with_a_key_undoes_no_removal_from_before_the_upgrade`, and the first three tests of `CatalogSchemaTest`.
