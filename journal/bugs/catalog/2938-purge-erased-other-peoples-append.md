# A purge erased a former append with equal features and other IDs

**Found by** an independent test of recent fixes ([1203](1203-purge-matches-other-ids.md)).

**Cause.** Files matched by their features alone, since comparing IDs as text [missed converted files](1381-purge-missed-converted-ids.md).

**Fix.** Each file has a checksum of its IDs without leading zeros and zero decimals. Equal features match unless both files have that checksum and it differs; equal bytes always match. Renumbered IDs cannot be told from other people, and an erasure cannot be undone, so the purge spares such an append and names it in `similar_appends`.

**Test.** `test_purge_spares_and_names_an_append_with_equal_features_and_other_ids`.

**Cost.** 8 bytes per file in the log, and one hash per ID at ingest. Files of earlier releases lack the checksum and match as before. A copy with hashed IDs needs its own purge.
