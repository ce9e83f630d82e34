# A dropped mistaken name blocked `assign --site --newest`

**Found by** an independent test of the core. It is a regression of [0950](../interfaces/0950-assign-without-a-day.md).

**Cause.** A dropped name counts as a mistake if another site skipped it, but the job looked only at its own site.

**Fix.** The clustered sites that the request does not exclude show the mistake too. Only the job's own sites can block it.
An independent test of that fix showed that a late clustered site then hid a dropped day, so such a site counts only if it has a later name.

**Tests.** `test_assign_at_one_site_ignores_a_mistaken_partition_that_it_dropped` and
`test_late_clustered_site_does_not_hide_a_dropped_partition_from_an_assign_at_one_site`.
