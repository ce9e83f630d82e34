# A late copy with the original key brought back purged rows

**Found by** an independent test of the catalog. A holder that was behind repeated a keyed ingest after another had dropped or
purged its rows, and added them again.

**Cause.** The catalog kept no earlier contents of appends, and told holders only those of current names.

**Fix.** It keeps and reports all of them. An append is matched by its key and digest, since its name differs between attempts.

**Test.** `test_late_copy_with_the_same_key_restores_no_dropped_rows`.

**Cost.** One more catalog record for each removed append.
