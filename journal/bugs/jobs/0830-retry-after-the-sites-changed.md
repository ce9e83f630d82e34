# A repeated request did not return its job after the sites had changed

**Found.** A review of the code. With its idempotency key, a done `rerun` or `assign` gave `invalid_argument` once a
site was retired, and so did a `submit` whose excluded site had been removed. `assign --site` gave `conflict` once a
site was added or removed.

**Cause.** The job's record was built from the current configuration and catalog before the key was looked up.

**Fix.** A record stores a checksum of its request's arguments, and the same request returns the job before anything is
built. Other requests with that key are still built and compared.

**Test.** `JobSubmissionTest.RepeatedRequestReturnsItsJobAfterTheSitesHaveChanged`.

**Cost.** One more read of the job store per submission, and 10 bytes per record. Jobs of earlier releases have no
checksum, and behave as before.
