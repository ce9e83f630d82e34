# A key from before the upgrade counted as new at other holders

**Found by** a review of the code. Under release 6a70870, one holder ingested unchanged rows with a key. After the upgrade it replaced them, and a late copy
with that key at another holder undid the replacement.

**Cause.** A record had only the keys of unrecorded versions, and the earlier catalog stored none.

**Fix.** Each record also has the holder's earlier keys that the catalog lacks, except those of appends, which an acceptance may erase on purpose.

**Test.** `IngestTest.RecordHasTheEarlierKeysThatAnUpgradedCatalogLacks`.

**Open.** Until the holder's first record after the upgrade, only its disk has the key. One case of
`test_key_from_before_the_upgrade_is_known_at_another_holder` is marked as expected to fail.

**Tried, and undone.** `a41dcd3` repeated the record when the daemon started. That [acknowledged a killed ingest](1490-daemon-start-acknowledged-an-ingest.md), and still missed
the keys if the sites started first, the job store was full, or it was restored. It was undone with the [start-up check](1406-disk-restored-after-a-purge.md) on which it was built.
