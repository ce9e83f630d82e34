# Open: a repair extends a purge of release 6a70870 to later rows

**Found by** an independent test of recent fixes. Both copies of the entry were damaged. `site-accept` then erased replaced rows
of that name, which a job had pinned and nobody had purged.

**Cause.** By the code: the stored purge has no order, so the repair gives it a new one.

**Untried.** Limiting such a purge to the contents that its manifest marks as purged.

**Test.** `test_repair_applies_a_stored_purge_to_no_later_rows` is expected to fail, and has a passing control.
