# Tests that depended on timing, or could not fail

**Found by** three failed CI runs, each of one test, and by a review of all sleeps, clocks and skips in the suite.

| Test | Cause | Fix |
|---|---|---|
| Patterns such as `status 8:\n.*pass a new --key` | A command can log a wait for a lock before its error | `CommandError` puts the error first, and the log lines after it |
| Five restarts of every relay | On a loaded host, the job ended before the fifth restart | A proxy restarts the relays after a number of chunks, and forwards nothing meanwhile |
| A silent excluded site | It limited the job's wall time | The progress timeout is an hour, so a job that waits never ends |
| An expiring certificate | The node had to load it, and answer a scrape, within 6 s | The scrape uses a long-lived one. A short-lived one that the node rejects is replaced |
| The scripted catalog history | It took a job's first poll, after 2 s, for its end. Found by the whole suite at five times overload | It reads the first final state |
| Descriptor exhaustion | It waited for a deleted detector | It waits until `accept` has failed, and then checks the jobs |
| Cases that need a package or a capability | A skip passed | `.ci/run` passes `--forbid-skips` |

Some sleeps stay, since no delay can make them fail. The waits for reloaded credentials are lower bounds: a node checks its files when it uses them, at most once per interval.
Those in `test_abandoned_commits.py` and `test_job_listing.py` only make the intended interleaving likely.

**Open.** `test_overlapping_outages.py` tests a real timeout of 9 s against an outage of 4 s, so it needs its own commands to take under 5 s. The virtual clock cannot replace it,
because the defect needs one thread to block on a mutex that another holds during a write.
