# A series stopped after a job that ended while it committed its result

**Found by** reading the code. The next submission exited with 7. Without a quorum, such a job also waited without limit, and named the job store.

**Cause.** The log has `has_result` before the job store has the result. A later end looked like that of a done job whose store was restored.

**Fix.** The leader that logged the first `has_result` knows that the job was never done, and its end revokes it. The wait names the catalog, and ends after the job's site timeout.

**Test.** `SeriesContinuesAfterAJobThatWasCancelledJustBeforeItWasDone`, `SeriesContinuesAfterAJobThatTimedOutWhileItCommittedItsResult`.

**Cost.** One optional field. After a takeover between `has_result` and the end, the new leader cannot tell, so the series still needs `--warm-start`.
