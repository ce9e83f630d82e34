# The rows of a killed ingest survived `site-retire --purge`

**Found by** an independent test of the catalog's fixes. The holder was down until the site had returned. A job was then
done with 1,203 rows instead of 203.

**Cause.** The purge took the order after the last recorded one, so the killed ingest counted as later.

**Fix.** It takes its order like any other command: at least the time, and above every reservation.

**Test.** `test_retirement_purge_covers_an_interrupted_ingest_after_the_site_returns`.
