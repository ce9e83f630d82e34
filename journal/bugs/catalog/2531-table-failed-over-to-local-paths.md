# A table's ingest failed over to another host's paths

- **Found by** an independent test of the clients, as a lead.
- **Symptom:** A substitute would read its own files under the other site's paths.
- **Cause:** The rule for substitutes read `paths`, which a table leaves empty.
- **Fix:** A table has a substitute only if all its files are objects.
- **Test:** `HolderRotationTest.OnlyATableOfObjectsHasASubstitute`.
- **Cost:** A table on a shared file system waits for the site's own node.
