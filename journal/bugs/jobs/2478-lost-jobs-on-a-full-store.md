# A restored job store on a full disk kept every coordinator from leading

**Found by** reading the takeover.

**Cause.** The takeover failed if it could not store the records of lost jobs, and only a leader can delete jobs to free space. Those records also bypassed the index of jobs.

**Fix.** The leader serves without them, and its maintenance loop stores them once there is space. They are written like every other record.

**Test.** `FullDiskDelaysTheRecordsOfLostJobsButNotTheTakeover`.

**Cost.** One more query of the jobs' IDs after each takeover.
