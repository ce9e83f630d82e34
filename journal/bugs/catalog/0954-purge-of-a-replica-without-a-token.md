# A purge never reached a replica that was ingested with the API token

**Found by** an independent test of the operator's tools. The replica's daemon got `permission_denied` on every
notification.

**Cause.** A node's certificate gave access only to the sites in its `replica_of`, which such an ingest does not need.

**Fix.** A node with a record or a reservation of the site may read the site's retention. It may also report a version that only
follows drops and purges. Of that record, the coordinator stores the holder's own version and which of its copies remain, and nothing else.

| Option | Result |
|---|---|
| Merge any record that changes neither the site's partitions nor its schema | Undone: it could erase retained rows through `followed_purges`, and block ingests through a very high `order` |
| Erase the rows without any record | Kept only behind [an interrupted command](1020-purge-behind-an-unrecordable-command.md): the catalog goes on listing the holder for those contents |
| Store only the holder's own fields | Kept |

**Tests.** `test_replica_that_was_ingested_with_the_api_token_follows_a_purge_without_it`, and `test_restricted_holders.py`.

**Cost.** Such a node's key can read the site's partition names and digests, and the dataset's job IDs.
