# An old `_SUCCESS` of the same second finished a write on S3

- **Found by** an independent test of the clients, as a lead.
- **Symptom:** A prefix with `_temporary/` was read while its job was still committing files.
- **Cause:** Objects have times in whole seconds, and a marker as recent as the data counted as later.
- **Fix:** Beside a non-empty `_temporary/` on S3, the marker must be strictly later.
- **Test:** `test_a_marker_of_the_same_second_does_not_finish_a_write`.
- **Cost:** A finished write that leaves `_temporary/` and ends within its last file's second is refused until that prefix is removed.
