# The log has each end of a job without a result

**Problem.** A restored job store returns ended jobs as unfinished. The log showed an end only as the release of a pin, which a waiting job does not have.

| Option | Verdict |
|---|---|
| Store the end, and commit it afterwards | A client can see an end that a restore then undoes |
| Show no end before its commit | Without a quorum, a job could neither reach its timeout nor be cancelled |
| Commit first; without a quorum, store the end and commit it at the job's release | Chosen |
| Also commit every done job, and list it as lost after a restore | A running job could not finish without a quorum. Running it again on its pin recovers its result instead |

The entry has the state, time and error, so a takeover or restore gives the same end. The leader reserves the end in memory before it commits, so that the job cannot become done meanwhile.

**Cost.** A refusal or cancellation takes one round of the log longer, or the quorum timeout of 3 s. The error message is stored at the member relays.

**Limit.** If a job ends without a quorum, and the job store is restored before the quorum returns, no copy of that end exists and the job runs again. It still cannot follow a later job of its series.
