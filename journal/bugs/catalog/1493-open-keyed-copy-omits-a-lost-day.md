# Open: a keyed copy omits a day that was lost before the upgrade

**Found by** an independent test of the fix in [1441](1441-keys-of-unnamed-ingests-after-an-upgrade.md), which caused it. The copy of a directory exits with 0, and warns that the day was dropped.

**Cause.** Release 6a70870 stored the acceptance of missing files like a drop, so the migration cannot tell them apart.

**Why the fix stays.** Without it, such a copy returns purged rows without a warning, and needs no lost file.

**Test.** One case of `test_keyed_copy_has_a_day_whose_missing_file_was_accepted` is expected to fail.
