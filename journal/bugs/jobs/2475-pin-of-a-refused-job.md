# A job that was refused without a quorum kept its pin

**Found by** an independent test of the core. The pin committed after the job's release, and kept dropped rows on the disk.

**Cause.** The release looked for the pin in the committed state, which did not have it yet.

**Fix.** A release is complete only once the log has the job's [end](../../decisions/jobs/2473-ends-of-jobs-in-the-log.md). That entry follows any pin, releases it, and refuses a later one.

**Test.** `JobThatIsRefusedWithoutAQuorumKeepsNoPinThatCommitsLater`.

**Cost.** One entry for a job that ends before its pin.
