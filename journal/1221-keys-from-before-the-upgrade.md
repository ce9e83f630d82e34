# A key from before the upgrade counted as new at other holders

**Found by** a review of the code. Under release 6a70870, one holder ingested unchanged rows with a key. After the upgrade it replaced them, and a late copy
with that key at another holder undid the replacement.

**Cause.** A record had only the keys of unrecorded versions, and the earlier catalog stored none.

**Fix.** Each record also has the holder's earlier keys that the catalog lacks, except those of appends, which an acceptance may erase on purpose.

**Test.** `IngestTest.RecordHasTheEarlierKeysThatAnUpgradedCatalogLacks`.

## Before the holder's first command

Until that record, only the disk had the key. A daemon that starts with a key which the catalog lacks now repeats its record.
It does not if it has an interrupted command, which that would complete, or column names that another holder has corrected, which that would undo.
`test_key_from_before_the_upgrade_is_known_at_another_holder` shows it, and so did a run with the programs of 6a70870.

**Open.** The key stays unknown in those two cases, while that holder is down, and if it has no write permission for the site. One case of that test is marked as expected to fail.
No other node has the key, so the only fix is to refuse every new key for earlier contents until each holder has reported. That would refuse valid ingests, and was not tried.
