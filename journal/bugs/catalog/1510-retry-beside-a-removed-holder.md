# A retry undid the ingest of a holder outside the configuration

**Found by** an independent test of recent fixes. During a restore, a replica left the configuration. A late retry at the site's node then replaced the
replica's acknowledged rows, which stayed lost after its return and acceptance.

**Cause.** The [wait for acceptances](1500-ingests-wait-for-acceptances.md) counted a recorded holder outside the site's region as accepted.

**Fix.** Only `site-accept` makes a holder accepted.

**Cost.** After the removal of a recorded holder, the site refuses ingests until `confirm-restore`.

**Test.** `test_retry_undoes_no_ingest_of_a_holder_outside_the_configuration`.
