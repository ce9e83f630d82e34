# One idempotency key gave two jobs after a late commit

**Found.** An independent test of the core. The link to PostgreSQL stalled for 8 s just before a submission's `COMMIT`,
and the old connection's data arrived 5 s after new connections worked. One `coreset submit` left two done jobs with one
key.

**Cause.** The command's retry looked the key up outside the insert's transaction and found nothing. The insert then
waited for the first transaction's lock, and took the key from the job that had just committed, whatever its state.

**Fix.** `JobStore::insert_job` looks the key up under that lock, and returns the job that retains it. The caller
compares the request with whichever job it gets.

**Test.** `JobSubmissionTest.InsertThatCommitsAfterTheLookupOfItsRetryKeepsTheKey`.

**Cost.** One more round trip to the job store per submission.
