# A cancelled operation's totals omitted commits

**Found by** an independent test of a week of nights. While one site was paused, the others of its region committed, and the cancellation listed them as failed with 0 rows.

**Cause.** Totals came from the sites' reports, and a relay answers for its whole region at once.

**Fix.** The replay takes the rows from the committed commands. An export has no command, so its process commits the site's result itself once it has written the output.

**Tests.** `test_cancellation_counts_a_site_that_has_committed_but_not_reported`, `test_cancellation_counts_an_export_that_the_relay_has_not_reported`.
