# One damaged page of the log's tables kept every coordinator from leading

**Found by** an independent test of the operator's tools. The relay had the whole log, and no result could be fetched.

**Cause.** Only a wrong hash counted as damage. SQLite's error for a damaged page ended every attempt.

**Fix.** Such an error, or a missing table, counts as a damaged replica, whose next write creates the tables again. SQLite cannot drop a damaged table, so it is removed from the schema, and `VACUUM` frees its pages.

**Cost.** That start copies the SQLite file once.

**Tests.** `test_zeroed_page_of_the_job_stores_replica_is_repaired` and `LogTablesTest.MissingTableIsCreatedAgain`.
