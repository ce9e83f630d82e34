# A site's first ingest failed after a stalled commit

**Found by** an independent test of the core. On PostgreSQL, the retry ended with a duplicate key.

**Cause.** The site had no row to lock, so the retry did not wait for the first attempt.

**Fix.** Each write first inserts an empty row, unless one exists.

**Test.** `CatalogTest.FirstRecordThatRacesWithItsOwnEarlierAttemptSucceeds`, which is a race. The original case, with a
stalling proxy, passes too.
