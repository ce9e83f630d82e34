# A waiting ingest undid a later purge at its own holder

**Found by** an independent test of recent fixes. The later purge got the polled lock first, and jobs read the purged rows. The same followed
`site-retire --purge` and `site-accept` during the wait.

**Cause.** `check_later_commands` skipped the removals of the command's own holder, and `unnamed_removals` omits that of a retirement.

**Fix.** It checks both. Granting the lock in the order of arrival was rejected: one stopped waiter would block every purge.

**Tests.** `test_waiting_ingest_undoes_no_later_purge_at_its_own_holder` and `test_waiting_ingest_undoes_no_later_purge_of_a_retirement`.

**Cost.** A command takes its order with the lock. Of two waiting commands that contradict each other, the second to get the lock therefore fails
with `conflict`, even if it started later.
