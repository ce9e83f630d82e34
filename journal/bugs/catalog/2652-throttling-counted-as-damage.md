# An object store's throttling counted as damage

**Found by** an independent test of the fix. After 10 s of 503 replies, an intact registered object was replaced by a stored copy, for good.

**Cause.** The scrubber took every failed read for damage. That is right for a disk's I/O error, which has the same error code.

**Fix.** `indicates_damage` decides for the status check and the verification. An unavailable object store fails the scan, which is repeated, and the node does not confirm its disk meanwhile.

**Test.** `test_throttling_does_not_replace_a_registered_object_by_a_stored_copy`.

**Cost.** The node's copies are missing during the outage. After `--dead-node-seconds`, other nodes get copies, which are evicted afterwards.
