# After an upgrade, the repair of a damaged entry returned purged rows

**Found by** an independent test of recent fixes. One holder purged a partition under release 6a70870, and another was accepted after the upgrade. Both copies
of the site's entry were then damaged, and accepting an older disk returned the partition.

**Cause.** A repair takes an order above all reservations for an ingest that a restore has lost. The earlier release stored no reservations, and the first
acceptance stored one with the order of its own, older manifest.

**Fix.** A reservation has at least the recorded order of every holder. A repair that finds no reservation stores its own bound as one.

**Test.** `test_repair_returns_no_rows_that_were_purged_before_the_upgrade`.

**Limit.** A store that the unreleased 09c385b restored and accepted keeps too low a reservation until the site's next record. A repair before then returns
the partition until the purging holder is accepted.
