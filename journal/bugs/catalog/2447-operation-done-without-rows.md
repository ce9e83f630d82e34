# An operation was done with rows that no disk had

**Found by** an independent review. A site committed, and restarted on an empty disk before it reported. The operation said "done, added 100 rows".

**Cause.** The second attempt had the first one's command ID, so it got the stored outcome, and its new objects were aborted.

**Fix.** A later attempt binds its objects as copies. If the input has changed meanwhile, so that no disk has the committed rows, the site fails with `unavailable`.

**Tests.** `test_site_that_loses_its_disk_before_it_reports_stores_the_rows_again`, `test_site_that_loses_its_disk_and_its_input_before_it_reports_is_not_done`.
