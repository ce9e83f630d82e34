# A purge never reached a replica that was ingested with the API token

**Found by** an independent test of the operator's tools. The replica's daemon got `permission_denied` on every
notification.

**Cause.** A node's certificate gave access only to the sites in its `replica_of`, which such an ingest does not need.

**Fix.** A holder that the catalog has recorded may read its version and the site's retention, and send a record that
has no removal and changes neither the site's partitions nor its schema. Full access for recorded holders was rejected:
a replica could then purge the site's rows at every holder without the operator's consent.

**Test.** `test_replica_that_was_ingested_with_the_api_token_follows_a_purge_without_it`, which also checks that drops
and ingests stay refused.

**Cost.** Such a daemon cannot record an interrupted command, since that changes the site. The operator repeats it with
the token.
