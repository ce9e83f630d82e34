# The promotion of a synchronous replica was reported as a restore

**Found by** an independent test of the jobs. After a switchover that lost nothing, every new job waited for
`confirm-restore`, if no job or ingest had run since the replica became synchronous.

**Cause.** The recorded identity includes the timeline while `synchronous_standby_names` is empty. Only a job, an ingest,
a notification or a new term updated it.

**Fix.** The leader also runs the detector in its periodic update of the term.

**Test.** `test_promotion_of_a_replica_that_became_synchronous_while_idle_needs_no_confirmation`.

**Cost.** Up to three small queries per second at the leader. A promotion within about a second of the setting's change
still needs a confirmation.
