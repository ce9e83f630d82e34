# After an upgrade, any older contents replaced a partition

**Found by** an independent test of the catalog. A replica's backup, or an ingest that was killed before the upgrade,
replaced acknowledged rows or brought back a dropped partition.

**Cause.** The conversion to job store version 3 left every partition with order 0, and stored no removal for dropped names.

**Fix.** Both take the time of the site's last recorded commit. No recorded command is later, and no command that a backup lacks
is earlier. The holder of such a drop is unknown, so an older disk undoes it only where no other holder has current rows, as before.

**Test.** `CatalogSchemaTest.CommandInterruptedUnderVersion2UndoesNoLaterIngest` and `BackupOfAReplicaUndoesNoCommandOfVersion2`.
Two further tests there keep the acceptances that must bring rows back.
