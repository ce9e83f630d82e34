# A repeated fleet drop deleted later rows of a returned site

**Found by** an independent test of the core. A keyed fleet ingest likewise undid later commands at a site where it had failed.

**Cause.** Keys and fingerprints were recorded only at the sites that committed.

**Fix.** [A retry has the position of its first attempt](../../decisions/catalog/2900-a-retry-has-the-position-of-its-first-attempt.md).

**Test.** `test_repeated_drop_keeps_later_rows_of_a_site_that_the_first_attempt_did_not_list`, and the next test there.

**Cost.** Such a retry exits with 8 at that site, and needs a new key.
