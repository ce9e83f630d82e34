# Open: a waiting ingest undoes a later purge at its own holder

**Found by** an independent test of recent fixes. The later purge got the polled lock first, and jobs read the purged rows. The same follows
`site-retire --purge` and `site-accept` during the wait.

**Cause.** `check_later_commands` skips the removals of the command's own holder, and `unnamed_removals` omits that of a retirement.

**Untried fix**, for lack of time to test it. Check both kinds of removal, or grant the lock in the order of arrival.

**Test.** `test_waiting_ingest_undoes_no_later_purge_at_its_own_holder`, expected to fail.
