# A retry returned purged rows after `site-accept` had repeated a rollback

**Found by** a review of the code, and reproduced. A holder's interrupted copy was rolled back, and its disk was restored from before that and accepted.
After a purge of the partition, the copy's retry without a key stored the rows again.

**Cause.** Only the first rollback kept the digests of the version's partitions.

**Fix.** The repeated one keeps them too.

**Cost.** An acceptance cannot tell an interrupted ingest from a refused one, so the latter's rows also need a new key after their purge.

**Test.** `test_retry_after_a_repeated_rollback_returns_no_purged_rows`.
