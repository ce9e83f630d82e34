# A holder without write permission could rewrite another site's pins

**Found by** an independent review of the routes. A node that held a replica, but was not in `replica_of`, sent an import request with only its certificate. The request named a pinned partition
as a placeholder, so the pin moved to an invented partition, and the site deleted the pinned rows.

**Cause.** A recorded holder may call the catalog without write permission, because it must erase purged rows. The catalog route restricted such a caller, and the import route, which had its own copy of the check, did not.

**Fix.** `authorize_holder` decides for every holder route whether the caller may change the whole site or only the records of its own copies. The import planner takes that permission as a required argument.
Under the narrower one it only binds and aborts objects, and refuses a holder that had no manifest, or whose manifest the site still needs.

**Test.** `DirectoryImportTest.HolderWithoutWritePermissionCannotReplaceAPlaceholder`, `ReplicaWithoutWritePermissionKeepsItsRowsAndChangesNoPartition` and `test_replica_cannot_import_its_site`.

**Cost.** At an upgrade from 0.1.0, such a replica waits until its site has started once.
