# An object store's outage stopped all copying

**Found by** an independent test of the fix. While S3 answered 503, local rows of another dataset got no second copy.

**Cause.** One unavailable registered object failed the node's whole scan. All nodes share the object store, so no node could take a copy.

**Fix.** The scan logs a warning, keeps the registered objects' last results, and succeeds.

**Test.** `test_an_object_store_outage_does_not_stop_copies_of_local_rows`. The throttling test now waits for that warning instead of a missing copy.

**Cost.** Registered copies still count during an outage, however long, so only the log shows it. No format changes.
