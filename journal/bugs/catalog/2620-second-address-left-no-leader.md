# A second address of one server left no leader

**Found by** an independent test of the fix. After an interrupted takeover, or a base backup restored in place, a coordinator stood by and kept the lease.

**Cause.** The check of decision 2504 assumed that a server with several addresses lacks no term.

**Fix.** A replica that the last leader has sealed on the same timeline is no former server. A coordinator that stands by for a successor on its own timeline offers the lease, so that one with the recorded address leads.
It keeps the lease after a promotion: a coordinator with an address that has never led would take the former primary for a backup.

**Cost.** After such a restore, the handover takes at least 5 s, and without the other coordinator it takes `catalog-recover`. The original of a clone on the same timeline now takes over if any of its coordinators has an address that has never led.

**Tests.** `TimelineTest` and `test_coordinator_hands_over_a_restored_server_that_last_led_under_another_address`.
