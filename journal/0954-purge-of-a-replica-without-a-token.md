# Open: a purge never reaches a replica that was ingested with the API token

**Found by** an independent test of the operator's tools. The replica's daemon got `permission_denied` on every
notification.

**Cause.** A node's certificate gave access only to the sites in its `replica_of`, which such an ingest does not need.

**Attempt.** A recorded holder was allowed to read the site's retention, and to send a record that changed neither its partitions nor its
schema. An independent test showed that such a record could still erase the site's retained rows through `followed_purges`, and block its
ingests through a very high `order`. The fix was undone. A route that accepts only the holder's own version was not tried.

**Test.** `test_replica_that_was_ingested_with_the_api_token_follows_a_purge_without_it` is expected to fail.
